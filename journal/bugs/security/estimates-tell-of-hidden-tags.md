# A plan and a query's work told which tags hidden rows have

**Found by** trying a suspicion from an independent test of rights.

**How it showed.** Under a policy on `firm`, `EXPLAIN ... WHERE site = 'x'` gave `partitions: 2 of 2` if another firm had that site, and `0 of 2` if none had. For a user of a view, `blocks` in `system.queries` told the same.

**Cause.** Pruning and estimates go by all rows. Only quoted values were kept from such users.

**Fix.** If a policy narrows a scan, `EXPLAIN` gives only the filters, the rows and the time. The three tables about queries have nulls for what was read, unless their reader may read all rows. A query's duration cannot be hidden, as in PostgreSQL.

**Test.** `test_the_work_of_a_query_does_not_tell_whether_a_hidden_row_has_a_tag` and the next in `tests/rights/test_hidden_rows.py`.
