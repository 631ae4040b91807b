# One user went past its limits, or stopped others

**Found by** independent tests of teams and of the operator's tools, on 0.3.0. The tests are in `tests/rights/test_bystanders.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A cursor computed for 10 s under a limit of 1 s. | Only the wait for each message was timed. | For a user with that limit, a task reads ahead, and stops a query that gives no batch for so long. A sum of all working time would fail a long export whose every `FETCH` is quick. A query that has filled its buffers can still work on unnoticed, until its client fetches or closes. | `test_a_cursor_that_nobody_reads_is_stopped_at_its_roles_limit_on_time` |
| Three `DELETE`s ran their subqueries at once under a limit of 1. | Planning a deletion skipped the check. | It makes it. | `test_the_subquery_of_a_delete_counts_towards_its_roles_limit_on_queries` |
| A reader's empty temporary tables had an admin's late row refused. | They claimed 90% of the room for partitions. | The catalog's leader gives such users 5% together, or more while the cluster is under 40%. A fixed share for each user would refuse a pool of a few dozen connections in an empty cluster. | `test_a_readers_temporary_tables_take_neither_the_metrics_nor_the_room_of_others` |
| Row security on a temporary table took `/metrics` from all readers. | Unseen tables counted among those that hide rows. | They do not. | the same |
| A user under a policy got `57P03` for every `CREATE MATERIALIZED VIEW`. | The new view changed its clearance, which was compared whole. | Each scan compares what bears on its own table. | `test_a_user_under_a_policy_can_make_a_materialized_view` |
| `COMPUTE FROM ... AS` tied a user's aggregate to a table that it did not own, whose writes its final buckets could then refuse. | Only a new aggregate was checked. | A new query is too. | `test_an_aggregate_is_given_no_table_that_its_owner_does_not_own` |
