# Rows expired by a second policy or another time, and the trash kept or withheld them

**Found by** an independent test of changing definitions.

| how it showed | cause | fix |
| --- | --- | --- |
| A second `add_retention_policy` shortened a year to three days, and 336 rows expired. | It was a plain `SET (retention)`. | A policy that differs from the present one gets `42710`, as in TimescaleDB. The same one is accepted, so a script can be run again. |
| `create_hypertable(..., if_not_exists => true)` with another column gave a hypertable another time, by which its rows expired. | Any table was copied to get the time that was named. | A hypertable, or a table with a retention, gets `42710`. |
| After `ADD ... NOT NULL DEFAULT`, neither form of `RESTORE WINDOWS` gave the expired rows. | The copy had the table's constraints, which rows in the trash have missed. | It has no `NOT NULL`, and replaces. |
| Rows that were deleted and purged could be restored from the copy that a unique index had left. | That copy has another name. | `PURGE TRASH OF` also takes all that the table has replaced. |

**Tests.** In `tests/definitions/test_hypertables.py`: the two `42710`s of `test_what_would_not_have_its_effect_is_refused`, `test_expired_rows_can_be_copied_whatever_their_table_has_come_to_demand` and `test_purging_a_tables_trash_purges_the_copies_that_its_keys_have_left`.
Three tests had a second policy or time take effect. They now expect the refusal, or remove the first policy before it.
