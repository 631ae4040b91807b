# Ordinary changes with joins were refused in the higher isolation levels

Found by an independent test of the clients. psycopg2's `execute_values` saved the first page of `UPDATE ... FROM (VALUES ...)`, and got `0A000` for the second. So did the `INSERT` after `DELETE ... IN (SELECT ... FROM staged)`. Before `FINISH UPGRADE`, the deleted rows were then lost.

**Cause.** [Any join or subquery counted as a read](serializable-updates.md), and `SERIALIZABLE` took no write after a read.

**Fix.** It counts only if it names a table, and only in format 17, in which a deletion waits. Inserts may follow it, since the commit checks all that either has read. One that has no room to wait is still refused, unless a deletion is saved already: an independent test showed write skew and lost rows without that.

**Cost.** Until the upgrade is finished, two such statements read two snapshots, as in 0.2.0.

**Tests.** `test_a_join_that_reads_no_table_can_come_in_pages` and the three after it, and `test_a_reload_by_a_staging_table_loses_no_row_before_the_upgrade_is_finished`.
