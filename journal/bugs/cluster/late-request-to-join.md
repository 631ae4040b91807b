# A late request to join cost a running node its disk

**How it showed.** It had been suspected from reading. A node that had been running for over 15 s was paused, and meanwhile the cluster
granted the request of an empty disk at its address, which was gone by then. The node woke, set its disk aside, and was rebuilt. Until then each of
its partitions had two copies, and one more fault would have stopped them.

**The cause.** A request to join is refused while the node answers, but a node may be silent just when a late one arrives. Only a process in its
first 15 s asked to have its disk taken back, so that two machines with one address would not take turns for ever.

**The fix.** A node [asks](../../../crates/node/src/membership/reinstate.rs) whenever it finds itself replaced. The limit in time is gone. Instead the catalog's
voters first call its address, and it asks only if they find this very node there. A machine that has lost its address to another gives up its
disk once no group names it any more.

**The test.** `test_a_late_request_to_join_does_not_cost_a_running_node_its_disk`.

**The cost.** One more round of calls before a disk is taken back. A machine that has been replaced at its own address runs on until its replicas
have been rebuilt.

**Review.** An independent review ran two machines as one node, and switched their address back and forth between them while clients wrote and read through both.
The place changed hands only when the address did. A disk that some group still named was taken back, any other started afresh, and no read lacked a saved write.
