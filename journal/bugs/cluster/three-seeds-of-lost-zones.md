# A spare drew a lost zone's replica to a nearly full disk

**Found by** three of the seeds 2703000 to 2703499 of the simulations of zones, on 1ac9af65. Two had this cause, and the third was the test's.

**How it showed.** In 2703089 and 2703173 one partition got a second replica in a surviving zone, on a disk that was 72% full. Such stopgaps are meant to stop at 50%.

**Cause.** The planner asked for no room on a node that had a spare of the partition, since a spare's files are there already. That was meant for a node that returns. In both seeds
the spare was left from an earlier outage. A spare that is outdated is copied again, so it needs room after all.

**Fix.** A stopgap needs its room, with or without a spare.

**Test.** `spares_bring_no_stopgap_to_a_disk_that_is_over_half_full`.

**The third seed.** In 2703369 the catalog had no majority without zone `a`. The weather had kept node 4 from the catalog's leader for longer than the storm's grace of 1.5 s, and it
lost its vote 30 ms before the cut. Two of the four voters that were left were in the doomed zone. Five would have done no better without node 4, and the planner was on its way to three.
So the storm had made two failures at once, where it promises one. It now waits for the group's real voters to settle before it cuts.

With both changes on top of 1ac9af65, all three seeds pass.
