# After the upgrade, a deletion holds up a longer retention

**Found by** an independent test of [an earlier fix](trash-across-the-upgrade.md).

**How it showed.** After `FINISH UPGRADE` and a `DELETE` of one series, a longer retention got `55000`, and so did the restore of an aggregate.

**Cause.** The windows that were in the trash at the upgrade count as having missed a copy, so the deletion passes over them.

**Open.** Format 15 has no record of copies, and guessing the other way loses rows. It ends when those windows are purged or restored.

**Test.** `test_a_deletion_after_the_upgrade_reaches_the_older_trash_of_a_table_that_was_never_copied` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): the old trash is outdated, and a longer retention leaves it where it is.
