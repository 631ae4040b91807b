# A recovery carried on from a replica that had no rows

**How it showed.** A survivor that was still fetching a restored partition became its only replica, took writes and never
answered. A survivor with a damaged manifest made `recover --lost` fail for every partition.

**Cause.** The survey called a replica whole if its store reached its log, though an `Install` entry needs files as well. The
recovery within an epoch looked only at logs, and ended at its first error.

**Fix.** Both paths judge a replica in one place, as whole, damaged or hollow. A hollow one is no holder, and its files are set
aside. A partition that cannot be forced is left to a new epoch, and if that cannot begin the others are forced first.

**Tests.** `test_a_survivor_that_is_still_fetching_a_restored_partition_is_not_taken_for_its_holder`, and
`test_a_survivor_whose_manifest_is_damaged_holds_up_no_other_partition_and_is_kept`.

**Cost.** Such a recovery restarts every node.

**Review.** An independent review damaged the manifest or the segments of the latest copy, with and without a table from a backup, an added column and a deletion. Calling a replica hollow
also threw away its log, [with writes that no other had](../backups/restore-ignored-a-damaged-replicas-log.md). If a partition's only replica has damaged segments and no whole log, it still carries on
from that one: nothing is deleted, and its queries fail and name the damage.
