# `create_hypertable` shifted a view's columns

**Found by** an independent test of changing definitions.

**How it showed.** A view read `FROM readings AS r (t, n, w)`. An unused column was dropped, and after `create_hypertable` the view gave the power for the wind.

**Cause.** A view remembers each column that its table had. The copy has no dropped columns, so they were taken off that list, and the aliases counted the others.

**Fix.** A dropped column keeps its place, with the time standing in for it. The view does not use it, or it could not have been dropped. A view that 0.3.0 has shifted has lost the place, and must be created again.

**Test.** `test_a_view_that_renames_columns_by_position_keeps_them_through_a_copy`.
