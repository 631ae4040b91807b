# New series took any amount of memory

**How it showed.** Three million series in one `COPY` took 1.5 GiB of a node of 1 GiB. Under a container's limit, every replica would be killed at each start.

**The cause.** A replica that takes writes keeps its series in memory, and nothing counted them.

**The fix.** The store counts the series of the replicas that are awake. A leader refuses a write that would take that past a third of its own node's budget or a peer's, with `53200`. A write
that is too small to get there is not looked at. Rows of known series are never refused.

A dormant replica's dictionary that was too large for the cache was kept for good, so they added up day by day. Those now share a sixth of the budget, and the one used longest ago goes.

**The tests.** `test_new_series_are_refused_before_they_take_a_nodes_memory`, `test_new_series_must_fit_a_follower_too` and the one in `series/handle.rs`.

**The cost.** Near the limit, a leader decodes each write once more. It hears of its peers' room once a second, so a follower with far less memory than its leader can be given too much before that.
