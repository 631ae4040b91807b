# A damaged replica forgot how far it had got

**Seen.** CI failed once in `test_a_damaged_replica_with_the_last_copy_of_lost_writes_keeps_its_files`. A node held the last copy of writes that another's old disk had lost,
and its manifest was damaged. It replaced its segments by a peer's, and kept only the log's entries, as a tail. So the rows could still be read with `trefoil inspect`, but no fork was reported.

**Cause.** A log saves that its last entries have committed only with the next entry, or up to 0.6 s later. A store that has flushed those entries tells the log so when it opens.
With a damaged manifest it cannot, so a kill just after a `CHECKPOINT` left entries that looked uncommitted, and the peers vouched for all before them.

**The test had been passing by luck.** It waited for "has forked", which the catalog logs too, and then killed the node, usually some 20 ms before the partition had replaced its files.
Once it waited for the partition's own outcome, it failed 12 times of 12.

| option | verdict |
| --- | --- |
| Accept the tail in the test | The rows are there, but nobody is told that they were confirmed. |
| Ask the peers about the log's last entry, and not its last committed one | A peer that is behind a never-committed entry would hold the repair up for good. |
| Save the commit before each flush | A full or hanging log would then stop the flushes that free it. |
| Save it as soon as any flush is reported (ce3c6691) | It shortens the window to one fsync, and cannot close it. It also failed two simulations, [by moving their timing](#the-two-simulations). |
| **Have `CHECKPOINT` wait until the commit is saved** | Chosen. A busy group has saved it by then, so it costs a batch only for a quiet one. |

## After an automatic flush

A crash within 0.6 s of a commit can still leave only the tail, which `status` names. **No row is destroyed by that.** The flush does not open this window: any follower has it from its acknowledgement until it has heard of the commit and saved that.
A flush only adds a second witness, so damage to the manifest makes the replica like one that had not flushed. Its log still has the entries, since a truncation is saved in one record with the commit index.
And a log writes to a tail every entry that it gives up without knowing it to be committed.

`no_last_copy_is_lost_with_a_flush_that_was_ahead_of_the_saved_commit` checks that in the storms of forks. The holder forgets each such flush, and every lost entry must still be in its log or in a tail.

## The two simulations

Both fail without ce3c6691 too, on seeds that their tests did not run.

| story | of 2,000 seeds, without that commit | cause |
| --- | --- | --- |
| A restart, after which the longest log's links lose every entry | 174 stalled for over 6 s, and the worst of them for as long as they ran | A bug, which is fixed. See below. |
| A paused follower, and fsyncs of 4 s | 6 had an election | In the seed that was read, the leader's first slow write had no entry in it, so the paused follower still looked current and prompt. It stood as soon as it woke, as it does when it has been handed the lead. That costs one election. |

In the first, the member whose entries never arrive was elected. One follower was still in doubt, and lacked a committed entry that only a leader could send it. The other gave up on the stalled leader every 0.3 s, and asked for pre-votes.
But a member in doubt never gave up on a leader, since it might be the reason for the stall, and so it ignored those. That reason holds only while it is silent. Once it has a floor, it now gives up like any other.
The story's 50 seeds had all passed by luck, so it now runs 1,000.
