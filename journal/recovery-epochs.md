# Recovery epochs

## The problem

Four nodes were copied in turn, and all restored with `--trust-disk`. The fourth did not vote, and its copy was the
latest, so its catalog had a higher version than the voters'. Copies of the catalog were compared by version alone, so it
ignored their changes until they passed that number, and the voters gave its partitions' ids to other windows. It omitted
rows that were saved after the restore, for good, and showed others in the wrong window. `recover --lost` did the same.

The catalog is not all that disagrees between copies from different times. A partition's log may hold stamps above the
catalog's ceiling, go on beyond its seal or end before it, and have other voters than the catalog names.

## Options

Only the last was built. The others were dropped by argument, and have no numbers.

| option | why not |
| --- | --- |
| Add an epoch to the catalog's version, and let a node with an older one take the leader's catalog | It mends the one symptom. Logs, seals and stamps still disagree, and the restore throws away windows that only a non-voter knew. |
| Switch epochs in the running process | The ledger, cuts, cached plans, guesses at leaders and requests under way would each need a rule. A restart needs none. |
| Keep each group's best replica, and rebuild the others | It copies two thirds of the data, and saves writes on one disk meanwhile. |
| **Suspend every log, make one plan, and restart into it** | Every node restarts, and every node that holds anything must answer or be named. |

The plan needed no new rule for elections. Each member gets the new membership and is put in doubt, as after a reboot. The
chosen log ends in an entry of a much higher term, so the survey that ends the doubt makes it the floor.

An epoch is the list of the recoveries' random ids. A counter would be equal for two recoveries from the same copy. With the
list, a node can tell a successor, to which it gives way, from a rival, which it leaves to an operator.

If the catalog has kept its leader, nothing forks, so `recover --lost` still forces single partitions while the cluster runs.
Restarting a thousand nodes for one partition would be out of proportion. It only has to end the older snapshots.

## Wrong guesses

- We meant to set the new stamps by the wall clocks. That would let a wrong clock during a restore expire everything. Now
  the stamps jump and the cluster's time does not. Jumping by a constant needs no clock, but two restores from one copy
  would then issue the same stamps.
- The longest log does not always hold all that a shorter one has applied (figure 8 of the Raft paper, or an earlier
  forced recovery). So each node reports where its terms end, and a replica that cannot follow starts empty. This was
  reasoned, and has a table of cases.
- At first any node that saw a later epoch gave up its disk. A restore that is rehearsed beside the running cluster would
  have wiped that cluster. A node now believes a later epoch only at an address from its own catalog or join list.

## What the tests found

    TREFOIL_SEEDS=0..200 cargo test --release -p trefoil-node nothing_from_before -- --nocapture
    cargo xtask faults --nodes 4 --faults restore,recover,readdress

- **A new voter of the catalog never asked a leaving one for its state** (4 of 200 seeds). After a recovery to one
  node that was being drained, that one alone had any. The bug was old, but a young catalog's log had always reached back
  to its start.
- **`recover --lost` believed a leader that had lost its majority a moment before** (1 of 60), and left its partition
  stuck. That was old too. The survey now waits for elections, and has each leader confirm its lead.
- The story's own check that the past does not change was wrong once (59 of 120). It judged snapshots from between the
  recovery and the first read after it, which rightly lack the first new writes.
- With real processes, an emptied node was turned down for good because the node that had taken its old address had
  not yet said so. It now waits.

Against the server from before epochs, the fault test reports `Forked`, `TwoAnswers` and `NotACut` under `restore`, and
`TwoAnswers`, `NotACut` and `NoRecovery` under `recover`. It saw the fork only once it copied the voters first.

We also removed one rule at a time from the simulated nodes, for seeds 0 to 19:

| rule removed | seeds that failed | how |
| --- | --- | --- |
| a trusted disk waits for a recovery (the old behaviour) | 7 | missed writes, stamps out of order, a fence too low, no recovery |
| the longest log is chosen | 8 | writes lost that a disk held |
| no connection between epochs | 1 | a log contradicts its state machine |
| a sealed partition gets a new fence | **0** | so that rule has only a unit test, in `recovery/plan.rs` |

Three more outages were found once all of this had been put together.

- **Seed 29 of the simulation.** One node was restored from a copy older than its place in a group, while another voter of that group had just rebooted. The
  restored node saw two others running, decided that no recovery was needed, and resumed. But the rebooted one could not vote until it had heard from the restored one, which
  does not answer for a group that it is new to. A restored node now resumes only if the others report that they can vote.
- **Seed 93.** The recovery dismissed lost replicas with steps that it had planned before it forced the groups. The catalog ignores a step for a partition that has changed
  since, and a repair had changed two. They kept their lost members and never grew back to three. The recovery now plans the steps again until none is left.
- **A wipe followed at once by new addresses**, in the independent fault run. The empty node asked for its number at a new address, and waited for an operator. That is
  what every replaced container does, so it now takes the place of a node that does not answer.

Since the stories have restored tables too, seeds 100,000 to 100,999 have passed. A seed takes 1.9 s of one core in the profile `checked`, so 10,000 would take over five hours of one.

The guide's procedures were also followed in turn on one cluster of real processes: adding, restarting, draining and removing a node, a wrong folder, an empty disk, a rehearsal, a restore,
`recover --lost`, and getting a kept disk's rows back with `export` and `import`. A second cluster took writes beside it throughout, and failed none. Zones, `--lost-partitions` and new addresses were not part of that run.

## Addresses and versions

Nodes that all moved never found each other, because only the catalog's leader could record an address. They now
introduce themselves wherever a silent peer may be. Only a node's own answer is believed, and only while its old address
is silent. A founder used to compare its address with the first seed's as text. Resolving both would still miss proxies, so
it asks the seed for its disk's id instead.

A file of an unknown version was treated as damage. A checksum in the header would tell the two apart, but only between
versions that all have one, and the earlier ones do not. Version numbers that differ in two bits or more need no help from
the other version. The price is that damage to several bits of that one byte stops a node that could have repaired itself.

That check brought in an outage of its own, which only power cuts on real machines showed. raft-engine does not sync the header of
its first `.rewrite` file. When a cut leaves the file empty, the next start writes the header again with raft-engine's *default*
version, 1, and not the one that it was configured with. The start after that took the file for another version's and refused to go on,
14 times out of 14. No data was lost. The check now accepts both of raft-engine's versions; our own `log/format` speaks for the contents.
