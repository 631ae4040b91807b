# A leader on a link that is just too quick to have it replaced stalls writes for over 2 s

**How it showed.** `trefoil-faults --stalls 16 --losses slow --nodes 6` delayed what the catalog's leader was sent by 20 to 400 ms. In 2 of 16 losses writes stalled for 2.0 and 2.3 s, and in the others
for at most 1.2 s. Fresh queries stalled for at most 0.9 s. [An earlier run](../../failover.md) had seen 2.2 s.

**The cause.** A leader gives way once its heartbeats take two ticks, or 100 ms. Just under that it stays, or goes late: in the worst loss, after 2.2 s. A write needs two stamps, each behind another request, and waits
behind the partition's last batch. The test's proxy also holds a message on a busy connection for up to twice the delay, and a heartbeat only once.

**What was tried.** With a plain delay of 70 or 95 ms and two writers on each node, no write took over 1.1 s, on three nodes or six. With a proxy that queues, the longest took 1.3 s. So it also takes the fault test's load.

Two mends were worked through, and not built. A threshold of one tick would take 50 ms for a fault. Busy machines and distant sites reach that without one, and would lose their leaders for it. Two requests for stamps
at a time would halve the wait, but their answers could then arrive in either order, and freshness rests on how a node takes them in. Neither risk is worth 0.3 s.

**Since [mended](../../failures-at-peak.md#leaders-on-bad-links).** `a_leader_that_is_just_under_two_ticks_from_the_others_gives_way_too` was expected to fail. It shows the cause, in the log's simulation, since the stall itself depends on the machine.

**Review.** An independent review ran that test 200 times, with the same outcome each time: it has a fixed seed and a simulated clock. It did not try to mend the stall.
