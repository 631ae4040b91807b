# When can the next node go?

`trefoil status` said healthy, `trefoil verify` exited 0 and `/health` gave 200 while a rebuilt replica had no vote yet. An operator
who replaced the next disk at that moment stopped the cluster for good in 4 tries of 8, with two whole copies on disk. All three
read the catalog's list of replicas, and the catalog records a rebuilt replica before its Raft group has promoted it. In between, the
group has two voters.

## One function, over what the members report

Each node now reports, for each of its Raft members, the voters that it knows, any change of voters in its log, whether it may vote,
and, if it leads, who lags. `catalog/src/redundancy` judges those, and `system.problems` is the only way to its verdict. The
options below were weighed by argument, and only the last was built.

- **Wait until the catalog calls every partition settled.** That is one line, and closes the reported case. It misses members in doubt,
  the catalog's own group, and full disks. It also says no for a moment in every move, so a cluster that is evening itself out
  would seldom pass.
- **Require the real voters to equal the catalog's replicas.** This has the same fault during moves, and fails five voters of
  which one is away, which can lose another.
- **Require three sound replicas, and a majority of sound voters without any one**, in every sound member's view. A move between
  live nodes passes at every stage.

Lag is taken from the leader, which sees all its followers at one moment. Comparing the members' own positions would compare
reports from different moments, and raise false alarms under load.

`/ready` is about the cluster, so it fails on every node when one is down. A load balancer that used it would turn one lost node into an
outage. So `/health` stays about one node, and now also fails until that node has its votes back. A supervisor that restarts on a failed
`/health` would then interrupt every rebuild, which is why there is `/live` too. `verify` does not fail a cluster merely for having one or two nodes.

## A disk that is put back

A node that starts on an unmounted volume joins as a new incarnation. Its real disk used to be written off when it came back, and
with two such nodes partitions stayed down with all three copies intact.

We first thought of merging the two: the real disk's replicas under the new name. That is unsafe, since the empty disk may have voted
and acknowledged under that name. But the old name was never used by anyone else. So the catalog gives the node its *old*
incarnation again, and the empty disk becomes the lost one. To Raft, one member was away for a while and another is gone.

Two things did not follow by themselves. A replacement that had been recorded, and not yet carried out by the group, could never end
on three nodes, so it is undone. And incarnations no longer only go up, so a node's entry remembers the highest.

It cannot mend everything. If both empty disks have become voters of the catalog and are both taken away at once, the catalog has
lost its majority. We considered refusing the second empty disk, or giving it no vote, while partitions depend on its predecessor. Either
would make it worse to put the disks back one at a time, or to really lose two, so neither was built.

## What the simulation found

The whole-node simulation got an operator who acts as soon as `system.problems` shows no risk. Every test on real processes had passed by then,
and 3 of its first 60 seeds failed.

1. **A verdict from an old catalog** (seed 38). We had argued that an old copy could only err towards "no". But a disk that has just been
   put back has a catalog without the partitions that were made meanwhile, and found nothing wrong with the rest. Reports now carry
   the catalog's version. A node that is behind gives no verdict, and one that has missed a change of nodes is not sound.
2. **A step that arrived late** (seed 5). A rebuild on the empty disk was planned before the real one returned, and recorded after.
   The real disk's replica then passed for the one being built. Such steps are now ignored.
3. **A request to join that arrived late** (seed 28, once those two were mended). It came from an empty disk that had been taken away, and
   displaced the disk that was running by then. A disk that a node has had before can no longer join.
4. Seed 46 was the simulation's own fault: it did not expect a disk to be written off after the cluster had said it was safe.

A run of 1,200 seeds then had 9 failures, of which four were that late request again. The other five:

5. **A silent node that held nothing yet** (seeds 524, 654, 982). The verdict was true, and a moment later a replica that the node had built was accepted,
   or a window that had been planned on it was opened. A move to a silent node is now a risk, and so is any node during its first five seconds of silence.
6. **The first request of an empty disk, arriving after the real one was back** (seed 444). No disk displaces one that still answers.
7. **A late request for a receipt** displaced the number of a later stop (seed 134). Holders now remember four.

The mending shifts every seed's timing, so that these seeds pass now shows little. Of seeds 0 to 459 afterwards, **one still fails** (204). Two nodes were
each started on an empty folder for under 0.3 s, both requests to join were still being committed when the cluster said that it was safe, and a window was then
placed on both empty disks. Its partitions hold no row, and wait for an operator. The verdict does not see changes of the catalog that are under way.
It need not: the catalog's leader now opens a window only if a majority of each partition's replicas has just answered it. With that change alone, the seed runs as before up to
that moment, five writes are refused, and the cluster recovers.

    TREFOIL_SEEDS=0..300 cargo test --release -p trefoil-node replacing -- --nocapture

The other storms used to excuse any run in which some disk showed a group of two voters with the wiped one, in up to 1% of runs.
The excuse, which is gone by now, came to require much more of each such run. The bound of 1% was removed with that, and put back after review: the condition
cannot tell *why* a voter was demoted, so without the bound it would excuse a leader that demoted sound ones.

It excused 1 run in 2,400. One more (seed 1999, before the last mending shifted its timing) did not recover and is **not** excused. A silent voter's demotion
was in a rebooted survivor's log and not yet in effect, and the other remaining voter was wiped. We briefly excused that too, which was looser than before, and took it back.

Both of those came from one choice, which has since been reversed: a silent voter was demoted before its successor was promoted, because four voters of which one is dead can lose
nobody. But neither can two, and the two orders differ when the silent node comes back. With four voters it then makes up for the disk that was lost, and with two it no longer has a
vote. So a group now never falls below three voters. The price is a moment in which the successor is needed too. Seed 1999 could not show the gain, since its timing had shifted. A
story in the log's simulation loses a disk at a random moment of such a move, with or without a reboot of the leader. It failed before the change, and passes on all its 100 seeds after it.

Seed 58 later showed the late request to join once more. It had passed the check that no disk displaces one that answers, and was then retried through an election, by when the real disk was back. The
catalog's leader now checks again before it appends. A request that a leader appends just before it dies can still land late.

With that, seed 43 failed in another way. The catalog's leader made every change that it was asked for, also those whose askers had given up and asked again. On slow disks it fell ten seconds
behind and stayed there, so that every request timed out. It now skips a request that nobody waits for, and the seed passes.
