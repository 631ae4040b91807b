# A leader on a slow link failed others' large writes

**Found by** an independent check of a record of requests.

**How it showed.** With one node at 30 Mbit/s, a write of 30 MB through another got `40003`, although its partition had a new leader.

**Cause.** The first attempt used up the 5 s in which a request looks for a leader.

**Fix.** A long attempt earns more time, once. That also saves a write which a leader had held back before it was stopped. Those writes were then saved, in 9 and 11 s.

**What was left.** Pings and echoes pass such a link, so the leader is replaced only once the write has reached it. At 10 Mbit/s, one write of two still missed [its deadline](../writes/late-write.md). A longer deadline would also let a write of unknown outcome undo later corrections, so it stays. A leader now [times its links](../../everyday-failures.md).

**Tests.** `a_write_that_was_long_on_its_way_to_a_deposed_leader_is_sent_again`. `test_a_large_write_goes_round_a_leader_on_a_slow_link`.
