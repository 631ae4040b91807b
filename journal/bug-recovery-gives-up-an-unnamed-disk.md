# A recovery gave up a disk that nobody had named

**How it showed.** One node was lost, and another came back with its volume unmounted. Naming the first wrote off both, with rows
that the second held.

**Cause.** The check for empty disks was skipped once any node was named. While the catalog had a leader, every replaced disk
counted as lost.

**Fix.** Named and empty members are counted together, and each empty one of a group without a majority must be named, on both
paths.

**Tests.** `test_a_disk_that_is_only_unmounted_is_not_given_up_unless_it_is_named`.

**Cost.** A node whose disk really is gone must be named too.
