# The series of old partitions added up, by late rows and by scans

**How it showed.** Fourteen late rows, one for each of 14 days of 30,000 long tags, took a node of 512 MiB past 1 GiB. Under a container's limit it was killed, and could be again as it replayed them. A scan of ten such days did the same,
so any reader could end a node.

**The cause.** The cache of dormant replicas' series had a bound, but whoever took a dictionary out of it was not counted. A write kept one for a minute. A `DELETE` did too, and did not even count against new series. A scan planned all its partitions
before it read any, and each of its batches kept all the text of a tag. Nobody knew a dictionary's size before it was read.

**The fix.** The manifest notes the memory of the series.

- A replica waits for room before it wakes, in the applying loop, so a follower and a replay do too. It makes room by flushing the replicas that were written longest ago and making them dormant. Nothing is refused.
- A scan plans a few dormant partitions at first, and each of the others when it has nothing left to read. Scans and aggregates borrow room for the dictionaries that they hold.
- A query that waits for many replicas does not hold their views meanwhile. The first attempt missed that, and a query behind a replay kept each dictionary that the replicas had let go.
- A batch gets its own copy of its tags if the partition has over 4 MiB of their text.
- The dictionaries that are being read from files at one moment have a bound, which covers starting a node, estimates and audits. Cached ones make room before the file is read, and not after.
- A dormant partition's own series count when new ones are admitted to it. Before, it could gain a third of the budget after every rest, until no node could load it.

**The tests.** Those in `tests/memory/test_eviction.py`.

**The cost.** The manifest has one more field. Busy partitions whose series together pass two fifths of the budget take turns, each with a flush and a reading of its series. If the flush that would make room hangs, dormant replicas wait for it.
A scan knows the price only of the partitions that it has planned. Idle cursors that hold a quarter of the budget in series make other scans of old partitions fail after 30 s.

**Idle cursors.** A scan that began while a replica was awake took no loan, and kept the series after the replica had let go. A share of a third of the budget for such scans was tried, and let idle cursors shut out scans of fresh rows.
Now such a scan holds the series only while it makes a batch, and borrows them if it goes on after the replica has become dormant (`test_idle_cursors_do_not_keep_the_series_of_partitions_that_were_being_written`).
That costs a copy of the list of the buffer's chunks for each batch.

**What is open.** That showed a second cause. With tags of 2 kB a batch is 8 MB, and up to seven of them wait between the scan and an idle client, of which one is counted. Five such cursors bring a node of 512 MiB to where it refuses more,
and the next late row takes it to 550 MiB (`test_the_rows_that_idle_cursors_have_read_ahead_are_counted`, which is expected to fail). Smaller batches would only take more cursors. Each queue on the way would have to reserve what it holds, and there was no time for that.

**Review.** An independent review ran overwrites, deletions and a self-join over six days whose series did not fit, on three nodes of 512 MiB, and killed one every 12 s. Every count and sum was right, and the replicas agreed.
It also ran joins and unions of old partitions beside idle cursors. It only read how a query takes its views again. It found two things, and both are mended.

- Eviction [deadlocked with a large write](eviction-deadlocked-with-a-large-write.md).
- Once an idle cursor held the first share, other scans waited 2 s for *each* old partition before they borrowed from the second. They now wait once (`a_share_that_is_stuck_is_waited_for_once_and_not_for_each_partition`).

**Review.** Another independent review opened six cursors, with filters on the tag, on a partition that was being written, on three nodes of 512 MiB. It read them on after new series, flushes, late rows for seven other days,
a deletion, a new column, overwrites and `DROP TABLE`. Every count, sum and tag was right. It did not try a rebuild, and read why one does no harm: a dictionary only grows, a rebuilt replica has another, and a scan keeps the file of its own, whose number is never used again. It only read how to bound what cursors read ahead: the batches would have to be cut and reserved in each lane of a scan,
since to count them at their present size would let one export fill a small node's memory for queries.

**An attempt that failed.** The queues between a scan and its client were cut from two batches to one. The 16 cursors of that test still left 990 and 1,028 MiB uncounted, where ten runs without the change left 988 to 1,047 MiB, which is about all of their rows.
From reading, each lane of a scan also holds a batch of its own while it waits to send it. The change would slow long answers for nothing, and was not kept. To reserve in each lane was not tried, for the reason above.
The test's limit is 400 MiB, so it cannot pass by chance. It left as much uncounted on four cores.
