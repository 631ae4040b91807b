# New series took any amount of memory

**How it showed.** Three million series in one `COPY` took 1.5 GiB of a node of 1 GiB. Under a container's limit, every replica would be killed at each start.

**The cause.** A replica that takes writes keeps its series in memory, and nothing counted them.

**The fix.** The store counts the series of the replicas that are awake. A leader refuses a write that would take that past a third of its own node's budget or a peer's, with `53200`. A write
that is too small to get there is not looked at. Rows of known series are never refused.

A dormant replica's dictionary that was too large for the cache was kept for good, so they added up day by day. Those now share a sixth of the budget, and the one used longest ago goes.

**The tests.** `test_new_series_are_refused_before_they_take_a_nodes_memory`, `test_new_series_must_fit_a_follower_too` and the one in `series/handle.rs`.

**The cost.** Near the limit, a leader decodes each write once more. It hears of its peers' room once a second, so a follower with far less memory than its leader can be given too much before that.

**Review.** An independent review tried sixteen writers at once, one write to hundreds of partitions, a backfill of sixty days, and late rows. It found four faults, and mended three.

- Series counted only once they were applied, so the writes to many partitions each saw all the room. An upload of 31 MB into 300 days was acknowledged, and took its node past twice its budget, also after a restart.
  A write now claims its room when it is admitted, and waits if others' claims are in the way (`test_one_write_to_many_partitions_cannot_take_the_room_for_series_in_each`). Other leaders' claims are estimated from its own.
- A leader refused by what a follower had said at the last write, however long ago. It now asks again before it refuses (the end of `test_new_series_must_fit_a_follower_too`).
- `trefoil import` gave up at the refusal, which a backfill of many windows meets and which passes in about a minute. It now waits (`test_an_import_waits_for_room_for_its_series`).
- A row of a known series woke a dormant partition and loaded all its series, with no limit. That was [mended later](series-of-old-partitions-added-up.md).

**Review of the fix.** Another independent review ran six writers on nodes of 512 MiB, and then three with a node down. None was refused, and the counts were right.
