# Quick hand-overs push stamps ahead of the clock

**How it showed.** In a check of the promises, on four nodes that were drained in turn on a badly overloaded host, the catalog's lead changed hands 33 times in 2.1 s. Stamps got 2.2 s ahead of
elapsed time, where 2 s are allowed after an election, and fell back within 4 s. Nothing was lost, and no answer was wrong.
The check then reproduced it at will on five nodes. It hung all logs' fsyncs for up to a second, and froze the catalog's leader for 0.7 s just afterwards. That gave 43 to 66 leaders in about 2 s, and put stamps
3.8 s ahead, or 8.8 s after four rounds. On 860ddf4 they got 5.2 s ahead, so no fix caused it.

**The cause.** A new leader starts above the last ceiling, and gives itself 0.1 s of room beyond it. If terms are shorter than that, the rooms add up. From reading, the lead goes round in a circle because
a leader whose disk has stalled hands over at once, and a new leader takes its followers for sound until they have answered a heartbeat.

**Options.** A leader could hand its last stamp to its heir, but that needs a message, and does nothing for leaders that are deposed. Less room only makes the sum grow more slowly.

**Fix.** The room was never needed. A new leader's clock has moved on since the last ceiling was logged, and each millisecond of that is a thousand stamps. So no ceiling is more than a lease, 1.5 s, ahead of the running clock,
and a leader that has used up its stamps waits for the clock. That also replaces the separate brake on too many queries.

The circle is broken too: a follower counts as slow until it has told its new leader otherwise. In the simulation, 35 to 68 elections in 2 s became at most four.

**Tests.** `an_election_while_all_nodes_are_slow_does_not_send_the_lead_round_in_a_circle`, `stamps_stay_within_a_lease_of_the_clock_however_often_the_leader_changes`, and `stamps_do_not_outrun_time_however_many_queries_or_leaders_there_are` with a real log.
