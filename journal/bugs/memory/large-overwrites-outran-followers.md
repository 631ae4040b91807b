# Large overwrites left followers minutes behind

An independent review found it, on a very busy host.

**How it showed.** One client overwrote a partition again and again, with writes of about 90 MB in memory that compress to almost nothing. A replica that was being rebuilt did not catch up within 90 s.
While the leader's own store was being repaired, a backlog grew that took three minutes to apply, and a damaged replica found no peer far enough along to copy. No answer was wrong.

**The cause.** Nothing bounded what a follower had yet to apply, except the size of its log, which counts compressed bytes. A leader admitted writes by their decoded size, but only against its own store, and not at all while that was out of service.
And a damaged replica asked its peers for a copy that had all that was committed, at each attempt anew. Peers that were always over ten seconds behind never had that.

**The fix.** A leader [counts](../../../crates/node/src/replica/backlog.rs) the decoded bytes of each part that it has committed, and each store reports its last stamp with its strain. A large write waits while two stores, or the only one in service, lack 128 MiB of
large writes, and is refused with `53000` if they apply nothing for 10 s. Small writes have a count of their own, up to 512 MiB, so a backfill does not stop them. A write of over 64 MiB is confirmed only once the majority is within the limit, for as long as that moves,
so that the next batch of a long load is not refused. One store that is so far behind stops nothing, but large writes give it a second for each 40 MB, and 1 s at most, while it moves.
A damaged replica now asks for what was committed when it was condemned.

**What was not done.** The age of a store's arrears would have needed no count. But it lets in any amount before it has passed its limit, and a single long write would stop the small ones behind it.

**The tests.** In `tests/writes/test_backlogs.py`: `test_large_overwrites_are_held_back_while_most_replicas_are_far_behind`, `test_one_replica_that_is_far_behind_stops_no_large_overwrites` and
`test_a_damaged_replica_is_repaired_from_peers_that_are_always_behind`. The count and the choice of the store that sets the pace have unit tests.

**The cost.** A bulk load goes no faster than the quicker follower, and slower while one is catching up. A new leader begins its count at nothing, so each change of leader can add as much again to a backlog.
A replica that is slower than that pace still falls behind, since one must not hold up the others.

**Review.** An independent review ran the same loads before and after the fix, with a follower frozen, full, rebuilt or unable to flush, through a rolling restart, and with the leader killed under a backlog.
It found that [sound loads were refused or slowed](pacing-refused-and-slowed-sound-loads.md), and [an older bug](leader-without-a-turn-refused-loads.md). No row was lost, there or in a run of random writes and faults against a model.
It only read the repair: a copy from before the last commit lacks nothing for good, since it must reach the start of the log, which is then applied on top.
