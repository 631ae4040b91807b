# A leader whose flush hung stopped its partition's writes

**How it showed.** With the fsyncs of segments hanging on the leader alone, its partition took a few MiB more. It then refused every write with `53000` for as long as the flush hung, although two replicas were sound.

**The cause.** A leader admits only a little more than its own store has applied. It hands over the lead when its log has `log_limit` unflushed, which that rule kept it from ever reaching. The test of this had a tiny `log_limit`.

**The fix.** A leader whose buffer has been full for 5 s no longer waits for its own store, as long as a peer's buffer has room. That is what it already did when its store was out of service.

**The test.** `test_a_leader_whose_flush_hangs_holds_up_no_writes`, in `tests/disks/test_failing_log.py`.

**The cost.** Writes still stall for those 5 s. A leader whose flushes merely take that long falls behind its log, as a slow follower does.

**Review.** An independent review read the change, for whatever relies on a leader's store being close behind its log. The search for repeated rows waits for a fence, and otherwise logs the write whole. It found nothing.
With the leader's flush hanging, it then overwrote 9,000 rows 24 times, often with the values that the leader's store still had, and deleted some in between. Every answer was right, and `verify` passed afterwards.
