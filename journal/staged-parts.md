# Staged parts, branches, and commits that are prepared

A transaction's rows lie in each partition as *staged parts* until one change of the catalog commits them
([the design](real-transactions.md), [the format](../crates/store/README.md#transactions)). That left a replica with three questions, of which no cost had been measured:
how a transaction reads its own rows, how it learns that others have changed them, and how long queries wait while a large commit is applied.

The figures are from `cargo run --release -p trefoil-store --example commits`, on cores 0 to 7 of a virtual Xeon whose other 24 cores were compiling. It ran twice,
and the second run had 23 s of steal time over its 8 cores and 2.5 minutes. Its table has 10,000 series and one value, and a part has 500,000 rows.

## The wait behind a large commit

The aim was that ten million rows stall a partition's panels for at most 2 s. The first version applied the parts like one large write:

| ten million rows | new | all changed |
| --- | --- | --- |
| in order of time | 0.38 and 0.36 s | 1.6 and 1.7 s |
| series by series | 2.6 and 3.3 s | 6.2 and 8.4 s |
| shuffled | 12 and 9.2 s | 35 and 32 s |

Only the fleet's own order met the aim. Rows that come series by series take 48 bytes each in the memtable and not 8, so applying waits for flushes. Shuffled rows are
nearly all earlier than their series' last, so each part looks its keys up in all that the earlier parts have stored. `UPDATE` and `INSERT ... SELECT` give rows series by series, so this was the usual case.

| option | verdict |
| --- | --- |
| The coordinator sorts each buffer by time | Not built. At best it gives the first line of the table, which is 1.7 s for one value. The wait would still grow with the rows and their width. |
| Replicas sort all the parts beforehand | Not built. It needs an external sort, and has the same limit. |
| Apply on several threads | Not built. It takes the cores from the panels, and does not help shuffled rows enough. |
| Apply the rows before the commit, at a stamp in the future | Not built. A rollback would need an undo, and every write in between would have to see through them. |
| **Apply them to a branch beforehand, and adopt its segments** | Chosen. The wait no longer depends on the order or the width. |

| ten million rows | preparing | the wait |
| --- | --- | --- |
| new, in order of time | 0.73 s | 3.8 ms |
| new, series by series | 4.3 s | 2.8 ms |
| new, shuffled | 19 s | 4.4 ms |
| all changed, in order of time | 2.5 s | 0.76 s |
| all changed, series by series | 4.9 s | 0.58 s |
| all changed, shuffled | 43 s | 1.3 s |

The client pays for it: its commit returns only after preparing, which takes up to twice as long as applying, since a branch writes its segments on the thread that applies.
The wait that is left for changed rows grows with their number. It was not profiled, but the manifest then has to be saved with ten million replacements.

On three real nodes that shared the 8 cores (`python -m measure.large_commits`, a build with assertions, 6% steal time), a panel and a live writer ran beside each commit, in its partition:

| ten million new rows | the statement | the longest panel | the longest live write |
| --- | --- | --- | --- |
| in order of time | 23 s | 0.04 s | 0.05 s |
| series by series | 27 s | 0.01 s | 0.03 s |
| shuffled | 37 s | 0.01 s | 0.07 s |

**The segments are written before their stamps are known.** Hiding them until the commit's stamp would have touched every reader, merge and audit. But the parts' stamps are consecutive, so
they differ from the branch's by one number. The manifest's index holds that number, and the two places that decode stamps add it. A replica that adopts therefore has
the same rows with the same stamps as one that applies the parts, and `verify` cannot tell them apart. So preparing needs no agreement, no log entry and no recovery: a replica that has restarted just applies the parts, and queries avoid it meanwhile.

**What makes the work void.** One changed key voids all of it, and so do different new series on both sides, since segments name series by number. The wait is then that of the first table.
Two loaders that bring different series to one partition at once meet this. Renumbering would mean writing the segments again, and was left out.

## Branches

The design called for an export on disk at the statement's snapshot, opened as a second store. That writes the memtable and every newer segment again for each statement, and a full memtable alone takes some tenths of a second.

The next idea was a copy of the `Version` in memory, rewound to the snapshot. Dropping later chunks and replacements is cheap. But a segment that was flushed or merged after the snapshot has rows of both sides,
and would have to be written again. Under `REPEATABLE READ` on a busy partition that is the usual case.

So nothing is rewound. The parts get stamps below all real ones, they look up the rows that were live at the snapshot, and the branch is read at the snapshot, where ordinary readers already hide what came later.

| a branch with one row, and a scan of its series, beside four million rows | 1,000 series | 10,000 | 100,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| a changed row | 1.1 ms | 0.35 ms | 0.20 ms | 5.0 ms |
| the same, at a snapshot before nearly all the rows | 0.60 ms | 0.09 ms | 0.08 ms | 3.9 ms |
| a new series | 0.34 ms | 0.10 ms | 0.89 ms | 48 ms |

The last line is the price of copying the dictionary, and in an ordinary table every new key is a new series. Adding the series to the replica's own dictionary would be free, but the values of its tags are listed
to rule partitions out, and all replicas must list the same. A dictionary in two layers would end that cost, and is the next step if large ordinary tables matter.

A cached branch serves a later statement only if nobody has written to the partition. So a transaction of n statements that each read, beside other writers, applies n²/2 parts.
Verdicts avoid that: any cached branch serves if the keys in question have not changed since its snapshot.

## Guards

Plain writes already compared a key's content at two stamps. That passes a row which was changed and changed back, where PostgreSQL's `REPEATABLE READ` does not. A guard therefore looks at the stamps of the stored rows,
in just the chunks and segments that have changed. The record of recent writes usually rules even those out.

## What went wrong

- **A replica that equals its peer skips to the peer's position without a copy.** Equal meant the same last write and digest, and staging changes neither. Such a replica lacked a part, applied none of that commit, and diverged.
  Reading the users of `last_write` found it, and so did the simulation. Both that comparison and the audit now include which parts are staged.
- **A branch showed a state that never was.** A transaction had updated a row, another write then changed it, and the first one's next query laid its stale row over the new snapshot. Its commit would have failed, but the bank's test saw a wrong sum first.
  A query now checks the guards of its branch, and gets `40001`.
- **An `UPDATE` of ten million rows had the partition's live writes refused.** Their replacements counted as a backlog of 305 merges, and writers stop at 256. That is meant to slow whoever makes the backlog,
  but a commit brings it all at once. The last large commit's part no longer counts against writers. Only the run on real nodes showed this, and that `UPDATE` has not been timed there since.
- **The manifest kept only 64 of the 1,024 repeated rows,** to stay small. After two replicas had been copied, a transaction got a needless `40001` because other rows had been sent again. It now keeps them all.
- **The list of stamps within large writes** was searched from end to end by every query, and copied for each such write. Every commit of two parts adds to it, which is 180,000 ranges at 200 a second. It is now searched by halves, and copied a page at a time.
- **Taking back a lost write forgot all earlier stamps, but not that it had.** A staged deletion that was counted before then would have been published with a wrong digest. The horizon now moves up.
