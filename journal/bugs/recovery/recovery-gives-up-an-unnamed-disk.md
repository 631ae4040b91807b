# A recovery gave up a disk that nobody had named

**How it showed.** One node was lost, and another came back with its volume unmounted. Naming the first wrote off both, with rows
that the second held.

**Cause.** The check for empty disks was skipped once any node was named. While the catalog had a leader, every replaced disk
counted as lost.

**Fix.** Named and empty members are counted together, and each empty one of a group without a majority must be named, on both
paths.

**Tests.** `test_a_disk_that_is_only_unmounted_is_not_given_up_unless_it_is_named`.

**Cost.** A node whose disk really is gone must be named too.

**Review.** An independent review read the fix, and restored three copies of which the latest had a damaged `catalog` or `voter` file. That node retired its disk and applied as an empty
one, so the others wrote it off unasked, with rows that only it had. An applicant now says if it was waiting for a recovery when it was found damaged, and must then be named. The test is
`test_a_restore_goes_on_without_a_copy_that_cannot_be_used_only_when_it_is_named`. The cost is one more command.
