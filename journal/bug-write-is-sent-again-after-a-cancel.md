# A write is sent again after its statement was cancelled

This is open. An independent review found it in [the fix for slow followers](bug-pacing-refused-and-slowed-sound-loads.md).

**How it shows.** While both followers flushed slowly, a write of 6 MB timed out after 3 s with `40003`. A small correction of one of its rows was then saved. About 20 s later the write landed, and replaced the correction.
Before that fix the leader refused it after 10 s, and it never landed. An unknown outcome allows a late write, but a cancel is to stop a statement's work.

**The cause.** A write is sent by a task of its own, which does not hear that its statement has ended. That task now sends it again for as long as the majority moves.

**What would fix it.** The task should send a write again only while its statement waits for it. No fix has been tried.

**The test.** `test_a_write_that_waits_for_slow_followers_is_not_sent_again_after_its_statement_has_timed_out` is expected to fail.
