# GROUP BY ALL took a label for a key

**Found by** an independent test of an analyst's queries.

**How it showed.** `SELECT 'all', count(*) ... GROUP BY ALL` gave no row if nothing matched, and a count of 0 without the label.

**Cause.** Every output without an aggregate was a key.

**Fix.** Beside an aggregate, a constant is none.

**Test.** `test_group_by_all_takes_no_label_for_a_key` in `tests/queries/test_grouping_keys.py`.
