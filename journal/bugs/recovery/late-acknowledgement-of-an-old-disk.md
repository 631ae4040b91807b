# A leader counted an acknowledgement from a disk that had gone back in time since

**How it showed.** In one of 60 new seeds of the nodes' simulation, a disk that had been put back was given away by its leader's heartbeat, for lacking an entry that it had acknowledged.
What its peers [remember](disk-goes-back-with-its-mark.md) should have done that first. The simulation was made to accept either proof. An independent review then traced the seed's packets.

**The cause.** The old process had saved an entry in its batch 87, and the acknowledgement was slow. The disk went back to batch 86. The next process saved a batch 87 of its own, and the leader moved on to that run.
When the acknowledgement arrived, the leader dropped its mark, which was of an earlier run, but counted it. So an entry could commit on one disk, with no witness but the leader's memory.
Had the leader failed before its next heartbeat, the other two could have gone on without a saved write. A late vote was counted in the same way.

**The fix.** A vote or an acknowledgement counts only if the receiver keeps the mark of its packet (`Lineage::remembers`). Any other is as good as lost on the way, and Raft asks again.
The simulation again accepts only the one proof.

**The test.** `an_acknowledgement_that_arrives_after_its_disk_has_gone_back_commits_nothing`, in the log's simulation, fails without the fix.

**The cost.** Just after a node's restart, one of its answers may be ignored, and its leader then waits for one more heartbeat.

**Review.** Another independent review read the other messages. Answers to heartbeats and fences speak only of the moment at which they were sent, a pre-vote promises nothing, and surveys and receipts carry a number of the start that asked.
It read that acknowledgements count again after one exchange of packets, also after a forced recovery, with reordered packets and with a full disk. It ran 4,000 new seeds of the log's storms and of its upheavals with marks, 1,000 of four other kinds,
and 100 to 200 of four kinds of the nodes' simulation, all without a failure. It found that [a leader's own copy](leader-went-back-to-before-its-last-write.md) counts without its mark.
