# Real transactions, as a connection sees them

This entry covers `crates/session` and `crates/gateway`. Below them, rows are staged in their partitions' logs, one change of the catalog
commits them, and each leader publishes them in stamp order. It supersedes [the imitation](transactions.md).

## The problem

A write was saved as it was made, and a transaction only chose *when* to make it. Deletions waited for the commit, then whatever followed
them, then rows for new columns. What waited was "saved early" once it outgrew memory or could not be shown to a query. The commit put
its steps in the order that lost least if it broke off. Each fix of that order made another loss: [over fifty bugs](bugs/README.md) are filed
under transactions, and twelve known issues were open. In a test of transfers between two tables, 320 of 321 that were rolled back or broken off stayed.

## The design

There is one `Transaction` in a session, always. A lone statement, a message and a block differ only in when it commits. It has the rows
(`trefoil_cluster::Transaction`), a list of definitions, a list of changes of users, a snapshot, the tables read, and `now()`. A savepoint is the lengths of those lists.
Dropping it is the rollback, so a hang-up, a panic and a cancel need no code of their own.

| question | options | chosen, and why |
| --- | --- | --- |
| How does an ordinary write stay one log entry? | Always `write` and then `commit`; or tell the load that it is the last | The last rows of a transaction that has no others go by `write_and_commit`. With `write` first, a new key of an ordinary table would be locked, judged, staged and checked. A pipeline's batch learns at `Sync` that it is the last. |
| Was a cancelled statement saved? | A flag in the session around the commit; or ask the transaction | The transaction knows when it first sends anything that can commit. With the flag, a time-out in a wait for a lock would be `40003`. |
| When are buffered rows staged for a query? | Before every statement; or only if it has `FROM` or `TABLE` | The latter. `INSERT ... VALUES (now(), ...)` runs a query for its expressions, and would otherwise cost an fsync for each row of a batch. |
| What has a serializable transaction read? | Ask the binder; or go by the names in the text, and through views | The binder, at a second trip to a worker for each statement. Names were tried first, and gave `40001` for a table of another schema, or an alias, with the same name. They remain for a text that cannot be bound alone. |
| A long `INSERT ... SELECT`, `UPDATE` or `COPY` | It ran its query two or more times, to check first and to keep a partition's rows in one write | One pass. A full batch goes to the transaction. |
| A small `DELETE` by time and tags | Always a range; or by keys | By keys in a transaction, so that only those rows conflict. Alone it is a blind range for readings. In an ordinary table it goes by keys too, or `DELETE ... WHERE id = 1` would not wait for that row's lock, and would fail its holder. |
| `RESTORE`, `PURGE TRASH`, `DRAIN NODE` and their like in a block | Run at once, as before; join the commit; refuse | `25001`, as PostgreSQL does for `ALTER SYSTEM`. At once, `ROLLBACK` would lie. In the commit, the block could not see the table that it has restored. In a message they still commit what came before, since `DROP TABLE t; RESTORE TABLE t AS u` was documented. |
| Users | A variant of `Redefinition`; a list of their own | Their own, since definitions travel to the workers, which are given no verifiers. They come first in the commit, because grants name them. |
| A cursor `WITH HOLD` after writes | Keep the branches; read it out at the commit; read it out at `DECLARE` | At `DECLARE`, into memory that the node's cursors share. The door owns the cursors, so the commit does not see them. |

## Two readings at `now()`

A fixed `now()` gives two readings of one series one key, and in a table that replaces, the second would silently win. The imitation traced
where a time came from, through defaults, views, `EXECUTE` and staging tables, and moved `now()` on when two met. That took 420 lines, and broke sweeps by `now()`.

At first only the value counted. The first plan was to test `time == now()`. The tests' author showed that this loses `now() - interval '1 min'`, and a
`now()` that has been through a driver with milliseconds, both of which had been safe. A tag that defaults to `now()` was lost too. So any time in the key counts as the clock's if it is within a millisecond of `now()`,
or has the same microseconds within its second as `now()` or the statement's time. A clock on a whole millisecond is left out of the second rule,
since most sources send such times. A wrong guess costs nothing unless one transaction gives that key two different values, and then it gives the error that PostgreSQL would.

That lost a reading at `date_trunc('second', now())` or `now() - '1.5 s'`, whose value shows nothing. Three cures were weighed:

| option | verdict |
| --- | --- |
| Judge every key of a transaction that has read the clock anywhere. | A load with `loaded_at DEFAULT now()` and a correction in its file would be refused, which worked before. |
| Have the optimiser report each constant that it folds from `now()`. | One place, but it misses `now() - i * '1.5 s'`, and must pass through workers and cached plans. |
| **Note the values that a write's time columns get from the clock.** | Built, in `write/computed_times.rs`. They count as the clock's for the rest of the transaction, so a staging table passes them on with no tracing. |

Its cost is a second planning for an `INSERT ... SELECT` or an `UPDATE` that mentions the clock. At first a transaction's last statement was spared that, and so a lone `INSERT ... SELECT` with an `ORDER BY`
could still give two readings one such time. Now it is spared only if its own rows are not judged. A load with `coalesce(time, now())` and two values for one key is therefore refused,
as in PostgreSQL, and needs `ON CONFLICT`.
A time that a client has fetched and sends back is the client's own, and is still judged by its value.

Within a batch the values are compared by hash. A key that an earlier batch has had is marked as rounded, so the transaction judges it after any deletions and rollbacks.

## What it costs

The nodes' CPU for each operation, in milliseconds. Three nodes shared eight cores of a busy host with one psycopg client. Both builds are optimised and keep their assertions.
They ran alternately, three times each, on tables of one shard.

| operation | 72c7a752 | with transactions |
| --- | --- | --- |
| one `INSERT` of a reading | 2.58, 2.81, 2.45 | 2.71, 3.11, 2.33 |
| one `INSERT` into an ordinary table, which now takes a lock | 3.12, 3.52, 2.80 | 3.36, 3.54, 2.76 |
| `executemany` of 3,000 readings | 22, 22, 20 | 25, 23, 20 |
| a block of ten `INSERT`s | 26.5, 37.9, 27.3 | 12.0, 9.9, 9.2 |

The first three differ by less than the runs do. A block is now one write instead of ten.

## Under the main job

Release builds of 72c7a752 and 3e2f2bb7 took turns, with seeds 91731 to 91733. Six nodes and the driver had 32 virtual cores of an AMD EPYC (without AVX-512), 128 GiB and ext4.

```sh
TREFOIL_MEMORY=8GiB scripts/bench.sh --profile wide --panels varied --scenario loss --seed 91731 \
    --history 6m --warmup 50s --duration 25s --timeout 5s --check-time 10s
```

| waits in ms | 72c7a752 | 3e2f2bb7 |
| --- | --- | --- |
| panels checked, of 73,000 to 81,000 answered | 2,399, 2,117, 2,394 | 2,178, 2,135, 2,354 |
| studies checked | 267, 234, 271 | 274, 228, 249 |
| wrong answers | none | none |
| steady: panels missed | 0.16%, 1.42%, 0.003% | 0.04%, 1.63%, 0.62% |
| panels' p50 | 28, 37, 14 | 22, 33, 33 |
| panels' p99 | 466, missed, 251 | 416, missed, 1,259 |
| writes' p50 | 19, 29, 11 | 16, 22, 22 |
| writes' p99 | 65, 148, 38 | 67, 77, 77 |
| the nodes' cores | 23.5, 20.9, 24.1 | 22.1, 22.6, 24.1 |
| a node lost: panels missed | 9.2%, 15.8%, 9.1% | 9.2%, 11.0%, 10.3% |
| panels' p50 | 91, 110, 85 | 89, 53, 85 |
| writes' p99 | 75, 96, 64 | 73, 70, 80 |
| the longest write | 456, 1,075, 407 | 448, 378, 421 |
| rebuilt after, s | 40, 42, 39 | 46, 43, 40 |
| loading the history, ns of CPU a row | 467, 464, 431 | 455, 483, 460 |

Every run kept up 4.5 million rows a second, refused no write after the loss, and passed the check of all its 2.4 to 2.5 billion rows and `verify`.
With a node lost, both versions' longest panels and p99 reached the time-out. The host's other tenants took processor time during the second seed, most of it from 72c7a752.

No change in a write's cost shows, but these runs would hide one of several percent in CPU, and a larger one in waits. The third seed's steady stage was much worse with transactions,
and the first one's a little better. Neither was repeated, so the cause is not known.

### Beside small commits

The whole fleet's p99 varies too much to show a tenth, so this used the default profile with varied panels (seed 91742), on 3e2f2bb7 and the same host. One cluster played `steady` again and again,
for 20 s after 3 s of warm-up. After a first stage that was left out, the order was without, with, with, without, with, without, without, with.
The commits came from `pgbench -c12 -R200` on one node. Each was `BEGIN`, an `UPDATE` of one random row in each of two ordinary tables of 5,000 rows, and `COMMIT`.

| waits in ms | without | with 192 to 202 commits a second |
| --- | --- | --- |
| panels' p50 | 4.7, 4.6, 5.0, 4.9 | 4.7, 4.8, 4.9, 5.2 |
| panels' p99 | 30.1, 28.2, 29.2, 31.9 | 31.1, 31.3, 32.2, 31.7 |
| the sites' writes' p99 | 10.3, 9.7, 10.2, 10.7 | 11.1, 11.6, 14.0, 14.0 |
| the nodes' cores | 1.7, 1.7, 1.7, 1.7 | 5.3, 5.5, 5.4, 5.8 |
| a transaction's mean wait | | 24, 25, 26, 30 |

The panels' mean p99 rose by 6%, where a tenth is allowed, but the stages without commits differ by 13% among themselves. The writes' rose by a quarter.
No panel was missed, none of the 2,699 checked was wrong, and each table's sum matched the 18,145 commits.

**Such a transaction costs about 19 ms of CPU,** and where that goes has not been profiled. This host had cores to spare. The whole fleet leaves few, so its p99 may well rise by more than a tenth.

## Found afterwards

- In `REPEATABLE READ`, a write looks its table up at the present, and its query at the snapshot. After another's swap, an `UPDATE` so copied the old table's rows
  into the new one, and its guard passed, since those keys had not changed there. Such a write now gets `40001`.
- A lone serializable `INSERT` holds no snapshot, and first gave the catalog the stamp 0 for it. That lies below any recovery's barrier, so it would have failed for ever after one.

## What stayed

The turnstile that holds back a table's writers while it is replaced, and the rule for which replacements fail if one gets through. A writer's pass now lasts
until its transaction ends. A transaction that has rows waits at a turnstile for only 2 s, since the holder may be waiting for its locks, and no one sees that cycle.
