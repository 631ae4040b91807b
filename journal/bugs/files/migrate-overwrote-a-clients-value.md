# `migrate` overwrote a value that a client wrote while it ran

**Found by** an independent test of the operator's tools.

**How it showed.** A client's acknowledged 999 became the source's 1, and the command said "verified".

**Cause.** A range of the target was read once, and up to four million rows were then sent with `ON_DUPLICATE 'replace'`. Nothing tied the write to the read.

**Fix.** The target now checks each write against what was read.

- A key that was absent goes by `'match'`, so the replica refuses to change a value. That [still filled a null](migrate-filled-a-clients-null.md).
- A row that an earlier run has copied, and the source has changed, is replaced in a `REPEATABLE READ` transaction. It updates the rows to what they are, which makes any later write of them fail the commit, compares them with those that were read, and then writes.

Reading the target again before each batch was rejected, since it only narrows the gap. So was `COPY` in that transaction, since an ordinary table refuses a key that exists there.

**Cost.** A first run waits for a lookup of its keys, also in a table that replaces, and a changed row takes three statements' work. Neither was measured. `--overwrite` has neither cost.

**Test.** tests/files/test_migration_beside_clients.py writes at each of the three moments.

**What the fix broke.** An independent test found that it held every combination of the changed keys' values: 3.9 million rows for 3,904. A client's write to any of them failed the run with `40001`. It now names the exact keys (`test_a_second_run_touches_no_row_beside_those_that_have_changed`).
