# A leader that answered pings and nothing else stalled everyone

**How it showed.** Writes stalled for as long as one node's link dropped large packets, or it could not call out. A write to a new window
was refused after 10 s when the disk of the catalog's leader hung. Each time another leader had been elected within a moment.

**The cause.** Callers looked for another leader only when a ping was late. A deposed leader also went on waiting for stamps, and every
request queued behind that.

**The fix.** A [caller](../../../crates/node/src/net/leaders.rs) whose request has taken 400 ms asks the other members who leads, and sends it
again if that is another node by now. It sends no second copy to a leader that is merely slow. A partition's
[leader](../../../crates/node/src/replica/lead.rs) stops waiting for stamps when it loses the lead.

**Review.** An independent review cut a leader's large packets in both directions, inwards only, on one link, and while its groups slept.
Writes stalled for good in all four, since a leader that receives no large write has nothing that it fails to commit. It also read that a second
copy could get stuck as the first had. A leader that could not call out, and one whose disk hung, were gone round.

**The second fix.** A caller whose request is slow also sends the leader an [echo](../../../crates/node/src/net/echo.rs) of 10 KiB. If that is lost
while a ping is not, it tells the leader, which tries the same with the other members. If it reaches none, it hands over its leads as it does
for a stalled disk, until an echo passes again. If only the caller's link is bad, a member passes the request on. A caller also looks for a
successor while its second copy is under way.

**The tests.** In `tests/cluster/test_self_healing.py`: `test_writes_go_round_a_leader_that_answers_pings_and_gets_no_large_message`,
`test_a_leader_that_gets_no_large_message_is_replaced_or_gone_round`, `test_a_write_that_waits_at_a_leader_which_cannot_call_out_is_saved_by_its_successor` and
`test_a_new_window_takes_writes_while_the_disk_of_the_catalogs_leader_hangs`.

`test_writes_go_round_a_leader_that_cannot_call_out` was once listed here, but passes on 860ddf4. It sends its write again for 40 s, and the stall needs a race: a majority must confirm the lead
while the request for stamps is lost. The newer test loses that request first and all other calls afterwards. On 860ddf4 each of its writes then fails with "the catalog has no majority".

**The cost.** Two small calls every half second for each request that is held up, and as often an echo to each node that holds one up, on a
connection of its own. Over a single bad link, each large write takes about half a second longer.

**Review.** An independent review tried to have sound links taken for choked: large writes over links with 100 ms and 300 ms of delay, and over TLS with all three
nodes on one core. No node gave up its leads for that, and no write failed.
