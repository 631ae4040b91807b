# New series took any amount of memory

**How it showed.** Three million series in one `COPY` took 1.5 GiB of a node of 1 GiB. Under a container's limit, every replica would be killed at each start.

**The cause.** A replica that takes writes keeps its series in memory, and nothing counted them.

**The fix.** The store counts the series of the replicas that are awake. A leader refuses a write that would take that past a third of its node's budget, with `53200`. A write
that is too small to get there is not looked at. Rows of known series are never refused.

**The test.** `test_new_series_are_refused_before_they_take_a_nodes_memory`.

**The cost.** Near the limit, a leader decodes each write once more. It judges by its own node, so a follower with less memory than its leader is not protected.
