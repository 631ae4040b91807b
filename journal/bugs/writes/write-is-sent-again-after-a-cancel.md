# A write is sent again after its statement was cancelled

An independent review found it in [the fix for slow followers](../memory/pacing-refused-and-slowed-sound-loads.md).

**How it showed.** While both followers flushed slowly, a write of 6 MB timed out after 3 s with `40003`. A small correction of one of its rows was then saved. About 20 s later the write landed, and replaced the correction.
Before that fix the leader refused it after 10 s, and it never landed. An unknown outcome allows a late write, but a cancel is to stop a statement's work.

**The cause.** A write is sent by a task of its own, which does not hear that its statement has ended. That task had come to send it again for as long as the majority moves.

**The fix.** The task is told when its statement ends, and from then on sends no write again that a leader has turned down. The call that is under way may still be accepted, for up to 10 s, as before.

**The test.** `test_a_write_that_waits_for_slow_followers_is_not_sent_again_after_its_statement_has_timed_out`. It shows nothing in a run in which the lead moves, or the write is accepted early, so without the fix it failed only one run of three.

**The cost.** None.

**Review.** An independent review ran the test twelve times, and it passed each time. In five of the nine runs that it watched, the write was accepted early, so that the test showed nothing. It read that the test can fail by chance only if a host
stalls the first sending for seconds, or refuses the query for the leader, which is not retried. It is weaker than the expected failure that it replaced, which tried up to ten times and waited 15 s for the late write. It should repeat until
a round ends with the write unsaved and the lead unmoved. A unit test of `send`, with a leader that always says that its stores are catching up, would be certain.
The review also read that only sending *again* is stopped. Those writes of a statement that still wait for their turn (beyond 256 partitions, or half of the share `log`) are sent for the first time after the cancel, and each may wait 10 s.
So a write can still land more than 10 s after `40003`. That was not run.

**The second fix.** That reading was right, and there were more such ways. A write was also sent after the cancel if it had waited for its window to be opened, for an election, or for a way round a late leader. So was a `DELETE`,
which goes to 64 partitions at a time, and would remove rows that the client had written since. All of these go through [one loop](../../../crates/node/src/net/leaders.rs), which now looks before each attempt whether the statement has ended.
Every door ends a statement by dropping it, so this holds for `COPY`, Flight SQL and HTTP too. A call that a leader already has is still waited for, and may be saved.

**The tests now.** The first test is gone, since it depended on the host's speed both to pass and to fail. `a_write_that_is_turned_down_is_not_sent_again_once_its_statement_has_ended` has a leader that always turns the write down, and counts the calls.
`writes_that_wait_for_their_turn_are_not_sent_once_their_statement_has_ended` and `deletions_that_wait_for_their_turn_are_not_sent_once_their_statement_has_ended` do the same for the turns, and
`test_a_write_that_is_still_waiting_when_its_statement_times_out_is_never_sent` shows it on a real node. `a_write_that_fails_gives_up_its_turn_and_is_settled` guards what already held.

**Its cost.** A statement that is stopped is more often left done in only some partitions. A `DELETE` whose client hangs up no longer runs to its end.

**Review.** Another independent review ran about 6,000 `INSERT`s, pipelines, `COPY`s and `DELETE`s of six partitions each, under time-outs and cancel requests, while nodes were frozen and killed. Each that succeeded was whole, and none that got `57014` had changed
a row, but for those of a pipeline that its error called saved. It only read Flight SQL and HTTP, and that no two clients share a statement's token. Each of the four unit tests failed with its subject switched off, so they are stricter than the test that they replace.
