# A backup had a transaction's change of a user, and not its change of a table

**Found by** an independent test of the operator's tools, on 0.3.0.

**How it showed.** Each transaction gave a user and a table the same number, and the node that took backups was paused for
60 ms at a time. About one backup in thirty had two different numbers.

**Cause.** A snapshot's catalog may be later than its stamp. Tables keep their history, and were taken as of the stamp. Users,
schemas and their rights keep none.

**Fix.** If the catalog has a definition from after the stamp, the backup takes that definition's stamp. Taking snapshots until
one fits was the other way, and a steady stream of definitions could have starved it.

**Test.** `test_a_backup_has_its_users_and_its_tables_of_one_stamp` in `tests/backups/test_restored_rights.py`.
