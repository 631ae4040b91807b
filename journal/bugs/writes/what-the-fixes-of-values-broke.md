# Fixes of values refused ordinary requests

An independent test of the clients compared those fixes with 0.2.0.

- `unnest` as a key of `GROUP BY` got `42803`, since the order that keeps its elements together outlived the grouping. The grouping now drops it.
- By Flight SQL's JDBC driver, a `real` was compared with the unrounded double, so a `DELETE` could take another row. The double is now rounded.
- That driver's exact numbers were refused from 15 digits on. The bound is now the double's own.
- Flight SQL refused the quotients in a materialized view. Its numerics now count as rounded already.

The cases are in `test_arrays_and_their_elements_are_as_in_postgres`, the tests `test_flight_jdbc_*`, and `test_flight_reads_the_quotients_of_a_materialized_view`.
