# Queries from cached plans escaped the limits that workers keep

**How it showed.** The second run of a query with an answer of 1.2 GB killed its node. So did 180 cursors over a small one, and 250 queries with a long constant. A query of `gcd` ignored its time-out, and so did one whose HTTP client had stopped reading.

**The cause.** A template's answer was one batch, whose rows shared their texts until they were printed, and it was not reserved. A plan's constants were not counted. Any function of fixed widths passed for quick.
A time-out was seen only when the answer was polled.

**The fix.** An answer of over 1 MiB is reserved from the queries' share, or else left to a worker, and is given out in pieces. Constants are counted, and a plan with over 1 MiB of them is not cached.
`gcd` and `lcm` are left to workers. For HTTP and Flight SQL, a task drops the query at its time-out.

**The tests.** `test_a_cached_plans_answer_is_sent_in_pieces`, `test_cursors_over_a_cached_plan_are_counted`, `test_a_plan_with_a_long_constant_or_a_slow_function_is_not_cached` and
`test_a_time_out_stops_a_query_whose_client_has_stopped_reading`.

**The cost.** One more task for each answer by HTTP or Flight SQL.

**Review.** An independent review tried other slow functions. Two hundred calls of `age` for each of 19,000 groups are cached, and run to their end whatever the time-out, which took from 0.6 to 3 s.

**The second fix.** The last steps were bounded only by the bytes that they make, and a slow call makes no more than an addition does. Each call of a function, cast or sum of times now counts as 256 bytes for each row,
and a run that would pass the bound goes to a worker, which can be killed. The steps are still not interrupted, but they make at most about 260,000 calls on the clients' threads and a million on the bulk threads, which is 0.2 and
0.8 s at the slowest rate seen above. To interrupt them would have made every kind of step asynchronous. `test_a_cached_plan_leaves_many_slow_calls_to_a_worker` shows it. It replaces a test that compared times, and so could fail on a busy host.

**Review of the second fix.** An independent review ran the test that compared times twice, unchanged, and it passed. The new one fails if such a query is ever answered from its cached plan, which is what let it overrun.
