# A voter that had been paused set the cluster's time back

**How it showed.** An independent review ran the storms of clocks on new seeds. In seed 20129 the time fell seconds behind, with no restart
and no operator.

**The cause.** The answer to a ping says what the peer's clocks read, and was dated when it was found. A voter that was paused found one that
had lain there for the whole pause, set its running clock by it, and was elected before the next ping. `now()` was then behind by the
length of the pause, until slewing had made up for it.

**The fix.** A [reading](../../../crates/node/src/net/peer.rs) that is found after its ping's deadline is not used. The one before it is carried
forward instead, and the peer still counts as answering.

**The test.** `a_reading_that_arrived_while_this_process_stood_still_sets_no_clock_back`. The seed replayed as before up to that moment, and then held.

**The cost.** None.
