# Checking the promises of 0.3

Since 0.2.0, rows are committed, written, stored and read in new ways, so [the earlier checks](checking-the-promises.md) say little. This one was made by someone who wrote none of the code.
It is of commit d6f3834d. **Later commits are not covered by these counts.**

**In 14 runs with 230 faults, 379,380 saved writes and 348,328 checked answers, no saved write was lost, no answer was wrong, and no node died.** The promise about stalls does not hold for a node whose reads are slow.

The host had 32 cores and a load of 60 to 225, so a stall there proves little. The everyday failures had eight quiet cores. No run was repeated on its seed, and no limit of the fault test was changed.

## The checkers

All record what clients send and get back, with the time of each, and check the record afterwards. Only the first is part of this repository.

| name | what it does |
| --- | --- |
| *faults* | The fault test. |
| *ledger* | About 80 clients use every protocol, and each node has a network of its own. It was written for 0.2.0. Its model now demands that a statement, a message and a pipeline be whole over all windows, that a refusal save nothing of them, and that `ROLLBACK` undo a write. |
| *panels* | New. One writer takes readings, assets, events and forecasts through a list of versions, by appends, corrections, deletions, updates and transactions over all four. Six clients refresh 26 kinds of panel, of which 11 are joined. Each answer must be DuckDB's for one version that the clock allows, and versions must rise with stamps and with time. Four more clients move money, at all three isolation levels. |
| *everyday* | The six cases of [everyday failures](everyday-failures.md), over TLS. It measures stalls, and checks every answer too. |

*Panels* has a fault of its own. A node misses more than the log keeps, while corrections go to the newest rows and to one old stretch, so that it [catches up by differences](returning-replicas.md).
Either end of the copy may then be killed. Each layout is read whole afterwards, also at snapshots from before and during the absence.

## The promises, and how each was checked

| where | promise | by |
| --- | --- | --- |
| the brief | A saved write survives the loss of any one replica, and a crash of all. | all: every layout is read back at the end |
| | A query reads one cut, and has the same answer from any replica, bit for bit. | faults, ledger, panels |
| | A query has every acknowledged write, and all that an earlier one saw. | the same |
| | Replicas have equal digests. | the same, by `trefoil_verify()` |
| | Without a majority, no write is acknowledged. No answer is wrong. | the same |
| | A lost node stalls nothing for over 2 s. | everyday; **see below** |
| | A lost zone needs no operator. | faults |
| [guarantees](../docs/guarantees.md) | A refusal saves nothing. A bad row saves none. Errors have documented codes. | faults, ledger, panels |
| | Sending again duplicates nothing, and the cluster's retries undo no correction. | faults, ledger |
| | `UPDATE` and `DELETE` change and count just their rows. `ADD COLUMN` changes no answer. | faults, ledger; panels for the counts |
| | A pinned snapshot keeps its answer. A stale read is a true earlier one, within its bound. | faults, ledger, panels |
| | More shards, new layouts, expiry and the trash change no answer. | ledger |
| | Wrong clocks change no answer, and stamps do not outrun time. | faults |
| | A `REVOKE` and a row policy hold from the next statement on, and changes are audited. | ledger |
| | No fault crashes a node, and the cluster becomes whole by itself. | faults, ledger, panels |
| | A rolling restart fails no request on the other nodes. | faults, ledger |
| [transactions](../docs/transactions.md) | All shows at one stamp or not at all, over partitions and tables. So do definitions. | panels; ledger for definitions |
| | A rollback, a savepoint's rollback and a hang-up save nothing. `40003` is all or nothing. | panels |
| | A transaction reads its own changes, and nobody else does. | panels, by the same kinds of panel |
| | No level loses an update, and `SERIALIZABLE` has no write skew. | panels |
| | `REPEATABLE READ` and cursors keep one snapshot. | ledger |
| [queries](../docs/queries.md) | Tiles, finished buckets, cached plans and copies of small tables change no answer, after corrections and deletions on either side of a join. | panels |
| [recovery](../docs/recovery.md) | An empty, old or misplaced disk catches up before it votes or answers. | faults, ledger, panels |
| | A replica that fetches only what differs is whole, also at older snapshots. | panels |
| | Damage is never served, and is repaired. Full disks refuse writes, which then resume. | faults |
| | A restore from copies and a forced recovery keep what they must, and refuse older pins. | faults |
| [membership](../docs/membership.md) | Once the cluster is ready, any one disk can go. A lost node is rebuilt. Nodes find one another at new addresses. | faults, ledger |
| | A drained node ends with nothing. A clean stop needs no mark. | ledger |
| [aggregates](../docs/materialized-views.md) | Each bucket equals its query, and expiry takes nothing from it. A refresh shows whole. | faults with `--derived`, ledger; panels for the first |
| [backups](../docs/backup.md) | A backup is one snapshot of all tables, and a restore gives its rows. | ledger, to a folder |
| [overload](../docs/overload.md) | Routing changes no answer. | ledger, panels |

## The record

| checker | nodes | seed | faults | writes saved | answers | broken |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| faults, `--all-faults` | 3 | 9101 | 51 | 100,082 | 70,738 | |
| the same | 5 | 9102 | 50 | 130,794 | 110,015 | |
| faults, a quarter of the kinds | 6 | 9610106 | 11 | 14,978 | 16,257 | |
| faults, another quarter | 6 | 9610307 | 13 | 28,103 | 26,337 | |
| faults, `--zones` with `lose-zone` and four more kinds | 6 | 9508 | 8 | 22,905 | 23,641 | |
| the same, with `lose-zone-nearly-full` and `pause` | 6 | 9610209 | 4 | 14,488 | 14,667 | |
| the same, with that and a fifth of the kinds | 6 | 9811 | 13 | 33,954 | 34,981 | |
| faults, `--derived --changes` | 3 | 9105 | 16 | 10,697 | 11,833 | |
| ledger | 3 | 9001 | 0 | 4,536 | 5,043 | |
| ledger | 3 | 9002 | 14 | 10,516 | 14,531 | a `40001`, and two slow exits |
| ledger | 5 | 9610014 | 11 | 3,677 | 5,360 | |
| panels, with assertions | 3 | 9002 | 14 | 1,567 | 5,678 | |
| panels, with assertions | 5 | 9316 | 12 | 1,092 | 4,142 | |
| panels | 3 | 9917 | 13 | 1,991 | 5,105 | |

Of the panels, 5,583 were joined. In their runs, 86 copies kept over a fifth of their bytes.

Two more runs of `--all-faults` on six nodes were stopped by hand to free the host: 9103 after 31 faults, and 9104, with `--zones`, after 18. They lack the last reading of all rows, so they fail as `NoRecovery` and `Vacuous`, and are not counted above.
Their 90,858 answers have no other violation.

**The checkers can fail.** Lies were planted in sound records, one at a time. *Panels* caught 13 of 13, such as a joined sum that is off by a quarter, a torn transaction and write skew. *Ledger* caught all 70 that it could plant. Three more need its large statements, which were not run.

## What was found

### Slow reads stall the node's own clients

Five of the six everyday cases should hold, and four did. The sixth is the known limit of a node that is lost while another reboots. All six held without their triggers.

With reads of 0.3 s on one disk, a panel through that node took 3.2, 3.5, 3.5 and 5.0 s in four runs of four, where the bar is 2 s. Those through the other nodes took under 0.5 s.
[The earlier fix](everyday-failures.md#slow-reads) expected only the first reads to hurt. But for all 15 s, nearly every panel through that node took over a second.

These causes were read from the code, and not timed apart. Replicas' profiles are renewed only every 4 s. Probes read nothing, so they clear the node's lateness. And the asker plans on the pool that those reads block.
No small change meets 2 s, so it is [a known issue](../docs/known-issues.md). Its test failed 20 times of 20, and passed 3 of 3 without the stall. One round alone passed by luck once in three, so the test has five, and is not strict.

### Smaller things

| seen | trace |
| --- | --- |
| A `REFRESH` got `40001`, though refreshes take turns. | The catalog's leader changed while it and another were under way, which [loses locks](../docs/transactions.md#locks). The checker's rule was older than that promise. It now takes that error only if the nodes' logs show such a change in that time. |
| Two of six exits on SIGTERM took 5.1 and 5.3 s, at a load of over 150. | Both had handed over and begun their receipts within 0.3 s. The rest is either the receipt's time-out of 4 s, or threads of the lowest priority that needed a core to end. Which was not shown. |
| Three bad links stalled others for over 2 s: 2.3 s with a fifth of the packets lost, 2.8 s without large packets, and 6.4 s with resets. | The load was 159 to 225, so host and product cannot be told apart. Large packets also stall on quiet cores, which is a known issue. The other two are not traced. |
| The first run of *panels* reported torn transactions and undocumented errors. | Both were its own mistakes, and it is not counted. It forced a layout that the joined tables lack. And it took `array_agg(k)` and `array_agg(amount)` to be in one order, as they are in PostgreSQL. Here each is [sorted by its own argument](../docs/sql.md), so a query that pairs such arrays needs an `ORDER BY` in each. |

## Not checked

- `--all-faults` to its end in one run on six nodes, with or without zones.
- The waits of panels and analysts, ingest's latency, and bytes a row. Those are [measurements](../docs/performance.md).
- Overload: who is refused, the limits of workers, and cancels. No load here was meant to overload a node.
- [Upgrades and migrations](../docs/upgrading.md), backups to S3, `--keep` beside other backups, imports and exports.
- Policies that keep an aggregate's buckets through a deletion, and transactions of millions of rows.
- Real power cuts and failing fsyncs, clones, and forks. A `kill -9` leaves the page cache, and the disks were in memory.
- Prometheus' remote write and OTLP. Only *everyday* used TLS.

## On the final code

The check was repeated on c9ab7c4f with assertions, on the new seeds 941701 to 941718, on a busy host. Its 238 faults, with 290,619 saved writes and 273,513 checked answers, broke no promise about data.
Of the six cases of everyday failures, the same two failed: slow reads, and a loss during a reboot.
