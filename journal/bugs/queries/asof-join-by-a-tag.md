# ASOF JOIN took a tag for the time

**Found by** an independent test of an analyst's queries.

**How it showed.** `USING (time, turbine)` gave 3 rows for 33.

**Cause.** The last name is compared by `>=`, so each reading got the nearest turbine at an equal time. A key lists its columns in just that order.

**Fix.** A list that has a time, but not as its last, gets `0A000`. Picking the time would change in silence a query that means `USING (time, depth)`, which can write `ON`.

**Test.** `test_using_takes_no_tag_for_the_time` in `tests/queries/test_joins_by_time.py`.
