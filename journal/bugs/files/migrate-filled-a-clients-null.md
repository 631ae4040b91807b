# `migrate` filled a null that a client wrote while it ran

**Found by** an independent test of [the fix for values](migrate-overwrote-a-clients-value.md).

**How it showed.** A client added a row with a null. The run gave it the source's value, and said "verified".

**Cause.** Keys that were absent went by `'match'`, which fills nulls. The rule had been chosen because a batch may be sent twice.

**Fix.** They go by `ON_DUPLICATE 'keep'`, which is `ON CONFLICT DO NOTHING` for `COPY`, and is as safe to repeat. If rows were passed over and the range then differs from the source's, the run says that it has kept them.

A rule that refuses any difference would name the rows, but replicas would have to learn it, which is a change of format.

`import` still fills nulls in a table that matches. That is the table's rule, and lets one row's columns come in separate files.

**Test.** `test_a_null_that_a_client_writes_during_a_run_is_kept`.
