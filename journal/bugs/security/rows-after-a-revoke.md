# Rows that followed a REVOKE in its transaction were seen

Found by an independent test of the clients. A user read rows that a transaction had written after `REVOKE` or `ENABLE ROW LEVEL SECURITY`. During a commit, a wider view showed rows that it deleted.

**Cause.** Rights waited for the commit, and rows did not. The commit put all rights after the rows, and all views before them.

**Open.** A fix had such rows wait, put narrower rights and replaced views before them, and put views after deletions. It was undone, since an independent test of it found five new bugs:

- A wider policy came before the `UPDATE` that scrubbed its rows, and a wider view before its `REVOKE`.
- Once a view followed the rows, so did every definition. A commit that was cut off then lost a new column's values, a view missed rows that had moved to its new source, and another view was narrowed too late.

Nothing tells whether a new query or policy is wider or narrower, and any write may overwrite. Dropping the old policy before the rows, and adding the new one after them, gave queries in between no rows.
A smaller fix passed those five cases, but had no independent test. It moves ahead only what cannot show more: `REVOKE SELECT`, enabling row security, and dropping a policy without adding one. Views follow the rows only if the commit does nothing else but delete, and they gain no source.

**Test.** `test_rows_that_follow_a_loss_of_rights_are_never_seen` is expected to fail.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
