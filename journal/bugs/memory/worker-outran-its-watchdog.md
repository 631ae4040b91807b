# A worker outran its watchdog

**Found by** `test_a_query_too_large_for_memory_spills_or_is_refused_and_takes_no_node_down`, once, on a busy host.

**How it showed.** A query that doubles a text took its node 3% over that test's bar.

**Cause.** Two things depended on scheduling, and nothing shows which it was then. A worker grew for as long as the node's polling thread did not run. And a killed worker counted as gone, but kept its memory until all its threads, which have a low priority, had had a core.

**Fix.** A worker reads its own memory after every 5 ms of processor time, in a signal's handler, and exits if it is over the limit alone. The node frees a killed worker's memory with `process_mrelease`. Several workers that are too large only together are still found by polling.

To refuse large buffers in the allocator was dropped by argument. It would count room that is never touched, and so fail an aggregate that doubles a buffer just before it spills.

**Test.** `tests/memory/test_worker_memory.py` pauses the node. The freeing has no test, since that takes a starved host.
