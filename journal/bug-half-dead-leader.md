# A leader that answered pings and nothing else stalled everyone

**How it showed.** Writes stalled for as long as one node's link dropped large packets, or it could not call out. A write to a new window
was refused after 10 s when the disk of the catalog's leader hung. Each time another leader had been elected within a moment.

**The cause.** Callers looked for another leader only when a ping was late. A deposed leader also went on waiting for stamps, and every
request queued behind that.

**The fix.** A [caller](../crates/node/src/net/leaders.rs) whose request has taken 400 ms asks the other members who leads, and sends it
again if that is another node by now. It sends no second copy to a leader that is merely slow. A partition's
[leader](../crates/node/src/replica/lead.rs) stops waiting for stamps when it loses the lead.

**What is left.** A leader that receives no large write has nothing that it fails to commit, so nothing has it replaced. Writes to it
then stall until one comes by way of its own node. `test_a_leader_that_gets_no_large_message_is_replaced` shows that.

**The test.** `test_writes_go_round_a_leader_that_answers_pings_and_gets_no_large_message`. The other two faults have no test of their own.

**The cost.** Two small calls every half second for each request that is held up.
