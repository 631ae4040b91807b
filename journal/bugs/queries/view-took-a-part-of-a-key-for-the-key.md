# A view stopped adding up its groups once a tag was added

**Found by** an independent test of collectors.

**How it showed.** A view with `sum(kw) ... GROUP BY time, turbine` gave 10, 20 and 30 for one group after a line had added the tag `phase`. Its query, typed by hand, gave 60.

**Cause.** Rows that are grouped by a table's key are grouped by all its columns. A view sees only the columns of its day, and the binder took those of them that are in the key for the whole key.

**Fix.** A table has a key for the binder only if all of it is shown. A view that selects a value beside the former key now gets `42803`, as its query does, since that value is no longer one.

**Test.** `test_a_view_that_groups_by_the_former_key_answers_as_its_query_does`.
