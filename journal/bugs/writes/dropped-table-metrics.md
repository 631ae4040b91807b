# A dropped table kept readers from the metrics

**Found by** an independent test of rights.

**How it showed.** `/metrics` gave 403 for as long as a table with row security was in the trash.

**Cause.** Dropped tables count in a clearance, for the sake of pins.

**Fix.** Of what describes the cluster, they close only `system.trash`.

**Test.** `test_a_dropped_table_keeps_a_reader_only_from_the_trash` in `tests/rights/test_hidden_rows.py`.
