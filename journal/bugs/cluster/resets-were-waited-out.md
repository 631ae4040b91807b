# A node whose connections were reset stalled the others

**How it showed.** A firewall answered some of the packets to and from one node with a reset. Writes through the other nodes stalled for 3.6 and 3.8 s, which [was put down to the load](../../checking-the-promises.md).
It was not that: at a load of 28, with as few as 2% of packets reset, writes kept stalling for about a second.

**The causes.** There are three, and they add up.

1. A reset may reach only the end that was answering. The caller has nothing left to send, and found out with its first probe, after one or two seconds. Pings go over another connection, so it did not look for another way.
2. If the answer to a handshake is lost, TCP repeats it after a second, which is also when a node gives up connecting.
3. A leader stays the leader while most of its heartbeats get through, but a write needs many messages in a row to do so.

**The fix.** A [caller](../../../crates/wire/src/caller.rs) probes once its last call has waited for a quarter of a second, and then ever more seldom. A node [begins another handshake](../../../crates/node/src/net/connection.rs) after 150 ms, and
a third after 400. These are the longest stalls of the other nodes' writes and queries, in faults of 4 s on five nodes. The two programs ran side by side, at a load of about 100.

| packets reset | faults | before: median, most | after |
| --- | --- | --- | --- |
| 2% | 11, 12 | 0.42 s, 1.67 s | 0.28 s, 0.57 s |
| 10% | 24 | 1.4 s, 4.5 s | 1.9 s, 3.7 s |

So it helps where resets are few, and not where they are many. There, 7 faults had a stall of over 2 s before, and 9 after. Under 35 clients and at a load of up to 350 it was 4 of 15 and 7 of 15, and one lasted for 8.8 s.
A probe is one more packet that can be reset, so it may do a little harm there; these runs are too few to say.

**The tests.** `a_call_finds_a_reset_that_only_the_other_end_has_seen_before_the_first_tick` and `a_handshake_that_is_lost_is_not_waited_for`.

**The cost.** Up to four more probes for a call that waits, and eight wake-ups a second for a connection that is in use, where there was one.

**An attempt that failed.** For the third cause, a node gave up its leads when its links to half of its peers had each worked and broken three times in 2 s. It noticed that in 0.5 to 2 s. But 9 of 48 faults on three and five nodes still
stalled writes for over 2 s, against 7 of 47 without any fix. The handover has to cross the same links. Why the stalls outlasted it was not found, and the change was taken out.

**A second attempt that failed.** A node sent none of the log's packets to a peer whose calls had worked and broken four times in 2 s, as long as all its other peers were sound. That peer then lost its leads as if it had been cut off.
On three nodes with 10% of packets reset, 1 of 24 faults stalled writes for over 2 s, against 6 of 18. But a group may need that very peer. With 2% reset while the third node's disk was full, writes had stalled for 0.4 s at most.
Now they stalled for 3 to 10 s, and failed. So this was taken out too. A sound form would have to be decided for each group, by members that know whether it can commit without that peer.

**Still open.** `test_writes_go_round_a_leader_whose_connections_keep_being_reset` is expected to fail. It makes the third cause certain, by resetting at every large message.

**Review.** An independent review reset 10% of a node's packets on three nodes, before and after the fix: 5 and 6 of 18 faults stalled writes for over 2 s, so it found neither harm nor help there. With 250 ms of delay on every link and nine
clients, the probes added about a tenth to the packets, and no node was suspected. The repeated handshake was only read. The expected failure stalled at its first write in 32 runs of 32, half of them with four clusters on one core.
With nodes frozen at random for up to a second, it needed a second of its eight writes in 2 runs of 18, and never a third.
