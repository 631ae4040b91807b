# Pacing refused loads on slow followers, and slowed them for a stuck one

An independent review found both, in [the pacing of writers](large-overwrites-outran-followers.md), by running the same loads before and after it.

**How it showed.** Eight clients wrote 60 MB each while both followers flushed slowly, but steadily. The next write was refused with `53000`, which would have ended a long `COPY` part of the way through.
And while one follower's flush hung, every write of 60 MB took 1.9 s instead of 0.35 s. Larger ones would have waited 4 s, although one slow replica is to hold nobody up.

**The cause.** A write was refused after 10 s even if the backlog was getting shorter. And writers gave way to any store that was far behind, whether or not it could use the time.

**The fix.** If the majority has moved during those 10 s, the leader says so, and the writer's node sends the write again. Writers give way only to a store that has applied something in the last 3 s,
and for 1 s at most, which includes what they wait for a straggler's log.

**The tests.** `test_a_large_write_waits_for_slow_followers_for_as_long_as_they_move` in `tests/writes/test_backlogs.py`, and the unit test `a_write_gives_a_straggler_a_second_at_most_and_one_that_is_stuck_nothing`.

**The cost.** A write may wait for as long as a majority takes to catch up, and crosses the network again every 10 s. A straggler gets less time from writes of over 40 MB.

**Review.** Another independent review ran an import and a restore while two nodes flushed slowly, and both gave the right rows. It read that a write keeps its id and its doubt when it is sent again, so that it is neither
applied twice nor called refused once it may have been saved. It found that the fix lets [a write outlive its statement](../writes/write-is-sent-again-after-a-cancel.md).
