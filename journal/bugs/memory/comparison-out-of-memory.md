# The comparison of a large window ran out of memory

**Found by** an independent test of aggregates.

**How it showed.** With 3.6 million groups in a window on a node of 512 MiB, all buckets stayed final over a table with the very same rows. So did those in the aggregate's own trash.

**Cause.** One query grouped a whole window twice over, and none could read the trash.

**Fix.** It goes by the pieces in which buckets are stored, and counts the stored rows that it meets. That case takes about 50 s, or two to three refreshes.

**Test.** `tests/aggregates/test_remade_tables.py`.
