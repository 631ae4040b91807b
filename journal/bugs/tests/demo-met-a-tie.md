# The demo's second question could go to the wrong layout

**How it showed.** `test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up` failed once on a busy host. The question that is meant for `by_region` would read 32 blocks there and 32 in `by_time`,
so the first layout took it. The answer was right.

**The cause.** The question covered only ten minutes. At six times of day, `by_region` read 20 to 29 blocks for it and `by_time` 35 to 38. A few more segments, as when rows are flushed or merged at other moments, close that gap.

**The fix.** It covers the last hour, which is all of the default history. In the same six runs that read 54 to 56 blocks against 96 to 102. The test is unchanged. The tie itself was not reproduced, so there is no new test.

**What it cost.** Nothing. Nobody else has reviewed it.
