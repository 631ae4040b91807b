# Coordinating a transaction, and publishing its commit

## The problem

A transaction's rows are staged in their partitions' logs, one change of the catalog commits them, and each leader publishes them in stamp order.
A small randomized model had shown that protocol sound. But it took Raft's log for a list that accepts every entry, and it had no memory, disks, locks or
contention. This entry is about what the [coordinator](../crates/node/src/coordinator/transaction) and the [leaders](../crates/node/src/replica/publish.rs) had to add.

## A log may refuse a `Publish`

A replica ignores a `Publish` that is not above its last stamp, which is what makes repeating one safe. But our log refuses a proposal when it is overloaded
or its disk is full, and may take the next one a moment later. A refused `Publish` that is followed by an accepted write would be lost for good, and an accepted fence would let a query miss it.
Writes never had this problem, since none depends on another. It was found by reading the log, and the model cannot show it.

| option | cost |
| --- | --- |
| wait for each `Publish` to commit before the next entry | one fsync for each commit in a partition, in series, with all its writes behind them |
| one entry for all waiting commits, and wait for that | one fsync before each such batch of writes, and a store that resumes in the middle of a list of commits |
| **have the log refuse whatever follows a refused `Publish`** | one shared flag, which the driver reads |

We chose the last ([`prerequisites.rs`](../crates/log/src/prerequisites.rs)), without building the others. After a refusal the leader starts again from what its store has applied.

A full disk raised a second point. A load that fills it is rolled back by a `Discard`, which the full disk would refuse. The log's reserve took only entries of one byte.
Raising that to the size of a `Publish` would have let the catalog's ceilings use the reserve up. So the two entries carry a mark.

## A fence need not take a stamp

The model has a leader take a fresh stamp before each fence, so that it knows every commit. That is a round trip to the catalog's leader on the path of a late query.
But a fence is asked for on behalf of one stamp, and a node that has been given any stamp at or above that one has every commit below it. So the request names its stamp, and the
leader asks only if it has seen none as high. A query's threshold is the partition's last write, which the leader itself stamped, or an old floor. So it asks only for a commit
that it has yet to hear of. Sealing takes none either: a commit after `Closing` reopens the partition.

The model also has a fence behind committed entries only. A real fence is passed by any entry of a later term, which is right for a write that was lost with its leader. A lost `Publish` is still owed,
so a fence is handed out only once the `Publish` entries before it are committed. The storms found that as a stale read.

## When a statement learns of a conflict

A row that rests on a stored one is locked, and then judged at a fresh stamp, which becomes its guard. So `23505` comes from the statement, as in PostgreSQL, and a `READ COMMITTED` statement can run again under its locks.
Three things keep that cheap:

- If the partition's watermark is below the stamp of the read, nobody is asked. The same holds for the check before the commit.
- The coordinator keeps the hashes of its keys, as many as its buffer has bytes for. A new key that is not among them is judged against the committed rows, with nothing staged and no branch. Beyond that, it compares times.
- A `DO NOTHING` that adds no row leaves no part, and so no guard.

A statement that is a whole transaction, and read nothing, is judged again up to eight times if its guard fails. A client could not send a `COPY` again from the middle.

## Committing among steady writers

The catalog's leader refuses a commit if a guarded partition was written after the check. A partition with a write every few milliseconds would refuse nearly every one. So the second attempt has
the leaders [hold](../crates/node/src/replica/hold.rs) their writes. A hold is the writer's side of a fair read-write lock, and each write takes the reader's side until it has its stamp. That gives one
hold at a time, and no starved writer, for one uncontended lock in an ordinary write.

Counting attempts would be wrong. Transactions that were staged before the hold can still commit during it, and each spoils one check. So the coordinator tries again for as long as the hold lasts, and only the end of a hold counts.

Three nodes shared eight cores of a busy host, in one run of 5 s for each row. A transfer is two `UPDATE`s among 100 rows of one partition, and a blind writer upserts another row of that partition in a loop. No transfer got `40001`.

| blind writers | clients that transfer | writes a second (p50, p99) | transfers a second (p50, p99) |
| --- | --- | --- | --- |
| 4 | 0 | 848 (4.4, 11 ms) | |
| 0 | 8 | | 247 (30, 67 ms) |
| 4 | 1 | 910 (4.0, 11 ms) | 33 (31, 43 ms) |
| 4 | 8 | 385 (8.2, 31 ms) | 140 (54, 114 ms) |

## What stays a plain write

One partition's rows, up to a quarter of the log's share of memory; a block of blind rows of one partition that were never staged; line protocol; `COPY ... ATTEMPT`; and the filling of unseen tables.
A write of several parts that needs new keys is staged even in one partition, since a replica judges the parts of one entry against the earlier rows and not against one another.

In the same run, an `INSERT` of 20 rows took 4.7 ms at the median in one partition, and 9.2 ms over four, where it is staged and committed.

Staging bounds an entry, which ended a [known issue](bugs/memory/largest-writes-pass-the-memory.md). It also has a price: the leader's shortcut for [rows that are sent again](../crates/node/src/replica/deduplication.rs) works only for a plain write.

## The limit on series

Publishing cannot be refused, so staging must refuse what a write would. Claiming room for each part, as a write does, counts the same new series again in every part of a load.
So a leader keeps the hashes of each transaction's new series.

The first version held their sum against the room in each partition by itself, on the guess that old windows would give way one after another while they were published. Only the window before the newest does that,
and one upload of 250 days with 1,000 series each took a node of 512 MiB to 1,416 MiB. Now a leader's claims count node-wide until the `Publish` is applied. No leader sees the others' claims, so the coordinator also adds up
its own series for each node. A new leader starts its count again, and transactions on different leaders do not see one another.

## What the storms found

Once writes over several partitions were atomic, every storm of the simulation staged and committed.

- A replica that needs a checkpoint skips the copy if a peer has the same last write and digest. Staged parts change neither, so it skipped them, and later published a commit without its rows. The first guess was a fence placed before a `Publish`, since the check that failed was the one for low fences.
- A copy under lossy links never finished, since staged files added calls, and one lost call ended its round.
