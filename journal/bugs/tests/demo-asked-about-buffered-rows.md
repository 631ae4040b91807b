# The demo's first question moved out of its history

CI found it: in one run of three, `test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up` saw the first query choose two layouts.

The first guess was that `EXPLAIN` had given up on a slow replica's estimate. That was never seen: 24 demos, four at a time on four cores, all passed.

The query asked for the second that lay a minute before `now()`. Between loading and asking comes a `CHECKPOINT`, whose merges have a low priority.
If that takes a minute, the second is no longer in the merged history, but among the live rows, where the layouts hardly differ. Asking a running demo
every four seconds showed it. For the first minute the estimates were about 185, 530 and 3,440 blocks. Then they were 89, 137 and 158, and for twelve seconds
the four partitions chose different layouts. The failed run's output was not kept, so that its `CHECKPOINT` took that long is inferred.

The question now names a second of the history. `test_the_demo_asks_about_its_history_however_long_ago_it_was_loaded` fails without that.
The first guess would have drawn a wrong chart too, so the demo now asks again until every replica has given its estimate.

Not tried: in the first seconds of a UTC day a new window has only buffered rows, and may tie for the other two questions.
