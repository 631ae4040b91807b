# A voter that stays silent loses its vote

## The problem

One of three nodes was lost. Days later the other two lost power, and waited for it. [No protocol](bugs/cluster/survivors-wait-for-a-lost-node.md) lets any two sound nodes serve,
survives one old disk, and also brings two survivors back. One of the three must give way.

| option | what waits |
| --- | --- |
| Keep three voters. | Every power cut, and every reboot of both survivors, until the node is replaced. |
| **Demote it after `grace`.** | A survivor's failure, even if the lost node then returns. |
| A fourth voter with only the log. | Nothing, but it takes four machines, and among three zones one would hold half of the votes. |

A node that has been gone for five minutes seldom returns just as another fails, and a power cut needs no coincidence. Nothing is lost in the wait that is left,
since either survivor has every write.

That wait was later cut from `grace` to 10 s. With five minutes, a kernel update or a power cut in the minutes after a loss still stopped three nodes, and such things come together.
The price is that a reboot of over 10 s now changes the voters twice, and that for that time both other nodes are needed. They were needed anyway. What is new is that the returning node
cannot stand in for one of them until it has caught up.

## How

The catalog does not change. Each node tells its log who has been silent for `grace`, and steers the groups concerned to the roster that the catalog already has. The leader demotes such a voter
if it finds it silent too, and never goes below two. It is then a learner that the roster wants as a voter, so the usual step promotes it. Nothing new is saved.

The steward could have decided instead. But its successor would not know which groups have a vote to give back, without asking them all. Sleeping groups are woken for both steps. Each node looks at
its replicas once a second for this, and watches the nodes that share them, if those are at most 32.

## What the simulation found

Seed 23 of the storms with wrong clocks did not recover. A node was deaf for longer than the grace of 1.5 s, and was demoted. 40 ms later one of the two voters had its disk emptied. That is the wait that was
chosen, so these storms have an operator for just that case, and the checker still allows no lost write.

In another run the demotion came 0.6 s *after* the disk was emptied, since its node still counted as answering. The overdue voter returned, and committed it. So a group falls to two
voters only once the other one has answered a question that was put for that purpose, which leaves a window of one round trip.

Could the survivor go on by itself, once it hears that the other's disk is gone? It has every committed entry. But an empty disk may be a volume that was not mounted. If that happens to each of the two in turn, both go on
alone, and the histories part. The demoted member could break the tie, but only by voting while it is no voter, which Raft's proof does not cover. It was not built.

A node that was paused counted the pause as its peers' silence. If it had suspected one for a moment before, it took that one for overdue as it woke, before its first ping was back. This was
confirmed by reading. The loop that looks for overdue nodes now notices that it has overslept, takes that time out of every silence, and looks again a second later. Counting only pings that were sent after the grace time would have
needed no such loop, but their timeouts double up to 8 s, and a demotion would have come up to 16 s late.

In the log's simulation, `the_promises_hold_when_silent_voters_are_demoted` has a grace of zero.

## Demoting on time

A fault run rebooted a survivor 0.74 s after `grace`, and 109 of 285 partitions waited for the lost node. The loop looked once a second, and a sleeping group then needed 0.6 s to find the voter silent itself, and an election first if that one had led.
The loop now looks just as a grace time ends, and wakes the groups 3 s before. A story in the simulation reboots survivors 100 ms after `grace`:

| | seeds of 12 that never recover |
| --- | --- |
| only looking on time | 11 |
| only waking early | 10 |
| both | 0 |

Demoting early would hide the last round trip too, but would take votes from a node that is back within `grace`. A reboot *before* the end of `grace` still waits, as it must. So a fault run with both `lose` and `reboot` fails on many seeds.

## A checkpoint that nobody needed

In seed 7,103,359 of the log's simulation, a member's survey mixed old reports with one that knew of a later change of voters. No report had committed that entry, so nobody could compare logs with it, and it asked for a checkpoint and set its sound replica aside.
The group had a leader by then. The member now waits for one, and asks without a comparison only if a second survey finds the same.
