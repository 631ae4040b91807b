# A restored table could not be queried after a `DELETE`

**How it showed.** Rows of new series were written, deleted with part of a segment, and backed up before the next flush. Every aggregate
over the restored table failed with "index out of bounds".

**The cause.** The segment's tombstone named the new series. No buffered row was live, so the export kept the old, shorter series file.

**The fix.** An export writes the series file whenever the dictionary has grown.

**The test.** `test_a_table_whose_new_series_were_deleted_can_be_queried_when_restored` in `tests/backups/test_backup_safety.py`.

**What it cost.** Nothing to speak of.

**Review.** An independent review ran eighty rounds of writes of new series, deletions by time and by tag, `TRUNCATE` and `CHECKPOINT` in random order, on one node and on three.
Each was backed up and restored, compared by rows and by aggregates, and written to. All held.
