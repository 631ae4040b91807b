# A closed query kept its place under its role's limit

**Found by** an independent test of the fixes of rights. No release has it.

**How it showed.** With `max_running_queries = 1` and `max_statement_time`, half of a lone client's queries got `53300` if it closed each portal early.

**Cause.** The limit on time moved the query to a task of its own. The query counted as running until that task had been stopped.

**Fix.** Under a limit on queries, dropping the answer ends the query's record at once, and the limit counts only records that have not ended.

**Test.** `test_a_closed_query_leaves_its_place_to_the_next_at_once` in `tests/rights/test_bystanders.py`.
