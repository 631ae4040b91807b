# A serializable copy was refused beside writers of other series

Found by an independent test of [another fix](lone-serializable-statement.md). With `SERIALIZABLE` as the default, `INSERT INTO u SELECT * FROM t WHERE k = 'a'` got `40001` in 170 of 225 tries.

**Cause.** It counted as reading all of `t`.

**Fix.** It keeps a digest of its query's answer. If the table was written and another serializable commit came between, the query runs again in the commit's turn. With the same answer, the statement might as well have run then. To take the turn before the snapshot would have stalled all other commits for each copy, and a retry would have met the same writers.

**Cost.** The query can run twice, while other serializable commits wait. So one that took over 5 s still counts as reading its tables whole, as does an answer that is too long for one batch.

**Tests.** `test_a_copy_conflicts_only_with_writes_that_change_its_answer` and the two after it.
