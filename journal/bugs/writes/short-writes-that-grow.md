# A write of under 1 MB took any amount of a node's memory

**Found by** an independent test of ordinary tables.

**How it showed.** 130,000 rows `(1)` for a table with ten defaults of 1 kB took a node of 512 MiB to 1,370. So did a `COPY` of 80,000 lines `1e-16383` into a `numeric`.

**Cause.** Rows were counted by what was sent. Defaults and conversions then made them thousands of times longer.

**Fix.** The builder counts the text that it stores. `INSERT`, `COPY`, prepared batches and line protocol go by that as they read, and Arrow batches are sliced by what their values will come to.

**Test.** `tests/memory/test_growing_writes.py`.
