# A query that a forced recovery overtook was told that its snapshot was too old

**How it showed.** CI's run of the fault test with `restore,recover,readdress` failed once, and its report was not kept. The same command then failed
in 10 of 60 runs on a busy machine, each time with `UndocumentedError`. At the moment of `trefoil recover --lost`, queries that had pinned nothing got `72000`,
"snapshot is from before the cluster was recovered". Under faults a query may fail only with `57P03` or `53000`, which tell a client to try again. No row was lost and no answer was wrong.

**The cause.** If the catalog keeps its majority, a recovery revives the partitions that are stuck and restarts no node. Queries are waiting for just those partitions.
A replica is right to refuse one whose snapshot is from before, since rows that it saw may be gone, but it used the error of an old pin. Most runs did not show it: a recovery that
begins a new epoch breaks every connection instead.

A connection with `trefoil.max_staleness` had a second way to the same error. The node's own cut was dropped at a recovery, and the connection's last snapshot was not.
So each of its queries was refused until that snapshot was older than the bound, which may be ten minutes.

**The fix.** The session turns that refusal into `57P03` unless its client has pinned a snapshot (`query/src/recency.rs`). That covers cursors, `COPY TO`, and the
queries inside an `INSERT` or a `DELETE`, and since the review `BACKUP`. A snapshot from before a recovery is no longer chosen for a stale read. The fault test is unchanged. It cost nothing.

Having the replica itself say `57P03` would have been shorter. But a pin would then not always get its `72000`, and the query would go on to the other replicas in vain.
A first version changed the error of every statement on a connection without a pin. That took the `72000` from the `SET` of an old pin, as `tests/recovery/test_recovery.py` showed.

**The tests.** `crates/query/tests/engine/recoveries.rs` has one for each way. `cargo xtask test` now ends with the last lines of each fault run that failed,
so that the end of its log says why.

**The runs.** All were on a very busy machine, with four nodes and `restore,recover,readdress`. Before, seed 4 failed in 12 of 72 runs and other seeds in 15 of 33, all but [one](../cluster/sigpipe-while-starting-over.md) for this reason.
Afterwards none of 48 with seed 4 failed, and none of 52 with other seeds. Those had the first version of the fix. CI's seven other runs passed 12 times each on the old program, side by side.

**Review.** An independent review had a recovery overtake eighteen kinds of statement on five real nodes, three times: cursors, transactions, prepared statements, joins, `COPY TO`, HTTP, Flight SQL, stale reads,
`INSERT` with a query, `DELETE` and `BACKUP`. Pinned reads got `72000`, and no `INSERT` that got `57P03` had saved a row. It read that one which has saved rows gets `40003`, since the session accounts for them afterwards.
`BACKUP` still got `72000`, with the advice to take a new snapshot. It now gets `57P03`, and is among the first test's statements.
