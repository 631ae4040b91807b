# Committing a transaction in the catalog

## The problem

A transaction must show at one stamp in all its partitions, with its definitions and rights. Queries read tiles and summaries, which have no rows to
lock or resolve, and everything that reads a partition's log takes it to be in stamp order. One task, the catalog's leader, already issues every stamp,
and whoever gets a stamp gets every change of the catalog below it.

| option | against this code |
| --- | --- |
| Locks that readers resolve row by row, as in Percolator | Tiles have no rows, and commits would land out of stamp order. |
| Parallel commits, as in CockroachDB | The same intents, and a recovery protocol besides, to save one round trip. |
| Ordering whole transactions first, as in Calvin | It needs all keys in advance. |
| **Staged parts, and one change of the catalog that commits them** | Every commit passes through one log, and is applied on every node. |

Only the last was built. No partition is ever in doubt, so no query waits for an open or a dead transaction. The rest of this entry is about paying for it:
the catalog had changed a few times a minute, and now changes hundreds of times a second. [Coordinators and leaders](coordinating-transactions.md) and
[replicas](staged-parts.md) have their own entries.

## Readers do not wait for a commit's fsync

No stamp above a change may be issued until that change is applied. The design accepted that a commit holds up all stamps for one fsync. But at 200 commits a
second and a few milliseconds each, that is most of the time.

| option | verdict |
| --- | --- |
| Hold up all stamps, and let waiting commits share an fsync | Built, and measured below. |
| Issue stamps above the commit, and have their holders wait for its outcome | Readers wait all the same, and a change of leader leaves them in doubt. Not built. |
| **Set 500 stamps aside below the commits, and give those to readers meanwhile** | Chosen. It is as if the readers had come first, which they may, since no client has heard of the commits. |

Three nodes, 50 commits a second, 10 ms added to each fsync of a log, an unoptimised build, three runs of 5 s, steal under 1.3%
(`python -m measure.commits --slow-fsyncs --reads 15 --rate 50 blind`):

| | panel p50, ms | panel p99, ms | commit p50, ms |
| --- | --- | --- | --- |
| all stamps wait | 17 to 20 | 53 to 56 | 103 to 112 |
| readers get the spare stamps | 6.1 to 6.5 | 10 to 16 | 72 to 73 |

The commits gain too, since their own statements begin with such stamps. Two details matter:

- Writers must still wait. A write below the commit could change a guarded row, or reach its log after the `Publish`. With that planted, the fifth storm lost an update.
- The spare stamps end half a millisecond ahead of the clock, and are not a fixed number. Otherwise a fast disk would push stamps ahead of time with every batch.

## A commit makes a version, but no revision

Clearances, the workers' outlines, routes for stamps, the rebalancer's plan, the hosting of replicas and the saving of the catalog all hung on its version.
A second log for commits would have spared them, but then two logs must agree on stamps, copies and forced recoveries. So a commit is an ordinary version, and
the catalog also has a *revision*, which only other changes move. All of those go by that. A commit that reopens a partition or a bucket moves it too.

Each version copies the catalog, so the new state is shared in small pieces. A minute of outcomes at 200 a second is 14,000 entries; they are grouped by the second of
their deadline, and a commit copies one group.

The price: the 4,096 versions that a node remembers now span 20 s under such a load. A node that is away for longer gets the whole catalog, and a fork is then told by
ids, and no longer by stamps.

## What queries pay

Three nodes of two threads and all clients on eight cores, the `checked` profile, 900 queries a second, three rounds of 8 s, steal under 0.9%
(`python -m measure.commits`). The panel reads another table than the commits write.

| beside the panels, 200 a second | panel p50, ms | panel p99, ms | the request's p50, ms |
| --- | --- | --- | --- |
| nothing | 1.49, 1.45, 1.09 | 2.27, 2.30, 1.57 | |
| two plain writes | 1.43, 1.40, 1.11 | 2.56, 2.31, 1.67 | 3.7 to 4.2 |
| the same two in one transaction | 1.43, 1.35, 1.19 | 2.67, 2.79, 2.13 | 4.9 to 5.2 |
| a transfer of two `UPDATE`s in one partition | 1.52, 1.18, 1.32 | 4.03, 3.18, 4.17 | 13 to 18 |

**The aim of a tenth at p99 is missed for so short a panel.** Blind commits add 0.4 to 0.6 ms, which is 18 to 36%, and transfers 0.9 to 2.6 ms. An earlier series, with up
to 6% of steal, had blind commits double it. With the disks in memory the rise was about the same, so it is not the fsync. The likely cause is that each node has one thread for
stamps, staging, publishing and applying the catalog, which took 18% of all CPU time. That was not proved.

## Guards, between the check and the commit

Replicas check guarded rows up to a stamp, and the leader refuses the commit if the partition's watermark is above that. So any two commits to one partition can
send each other back, and a hold on writers does not stop a transaction that is staged already. As in FoundationDB, the leader therefore keeps the key hashes of recent
small commits, each with the watermark that it replaced. Following that chain back to the check shows whether a plain write came between, so plain writes cost nothing more.

No gain was shown: nine clients on one partition made 103 to 113 transfers a second with the hashes, and 97 to 102 without. That build was unoptimised and bound by its CPU.

## A refusal must be final

A commit that is late is sent again, so a refusal of one copy says nothing about another. The design had the coordinator wait for the deadline, which would cost ten seconds
after each election. Instead it logs a *withdrawal* of that attempt, and reads the outcome from the catalog. Only if that fails too does the client get `40003`.
A withdrawal that comes after the outcome may have been forgotten records nothing, and one across a forced recovery is not believed.

## Forced recoveries

A recovery can keep one partition's share of a commit and lose another's. Refusing every table that has lost any share would refuse most tables after most recoveries, since
every load over several shards is a commit. Refusing none would show half a transfer. So the catalog counts on the commits that defined, or that updated or deleted across partitions,
and a table that lacks its share of one gets `55000`. If the catalog itself has lost the commit, the replicas' record of the `Publish` gives that away.

A first draft took a log that reaches the index of the last `Stage` for one that has the parts. A deposed leader's log can be as long and hold other entries, so the survey lists the parts.

## The simulation

Every storm now has clients with transactions, and the last audit reads just before and at each commit. They found:

- **A query missed a saved commit,** in 2 of 60 storms and 2 of 60 recoveries. A fence is passed by any entry of a later term, and the fenced leader's `Publish` had been lost with it.
  The model has no such fence. At first it was taken for the replica that skipped staged parts, which explained only the other two failures.
- A copy of a replica never ended over links that lose a fifth of all calls.

With both fixed, 312 new seeds passed: 208 storms, 69 in which coordinators crash, and 35 stories of recoveries.

Bugs were planted one at a time, and storms run from seed 0 until one failed:

| planted | storms until it showed |
| --- | --- |
| a commit moves no watermark; reopens nothing; is dropped before it is published; ignores its lease; ignores its guards | 1 each |
| a recovery marks no table | 2 |
| writers get spare stamps | 5 |
| equal keys pass | 14 |
| no serializable rule | 21 |
| a commit overlooks the others of its batch | 26 |
| a refusal is believed without a withdrawal | not in 30 |
| a second copy commits again | not in 30 |

The second `Publish` of a repeated commit finds no parts, and so changes no row. The withdrawal needs a commit whose answer is lost just before seconds without a leader.
Tests of the catalog and of its leader cover both steps, but nothing yet fails if the coordinator skips the withdrawal.
Delaying all replies to a coordinator for up to 20 s did not provoke it either.
