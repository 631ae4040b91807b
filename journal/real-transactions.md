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

Now only the value counts. The first plan was to test `time == now()`. The tests' author showed that this loses `now() - interval '1 min'`, and a
`now()` that has been through a driver with milliseconds, both of which had been safe. A tag that defaults to `now()` was lost too. So any time in the key counts as the clock's if it is within a millisecond of `now()`,
or has the same microseconds within its second as `now()` or the statement's time. A clock on a whole millisecond is left out of the second rule,
since most sources send such times. A wrong guess costs nothing unless one transaction gives that key two different values, and then it gives the error that PostgreSQL would.
A time that is shifted by part of a second, or cut to seconds, is not recognised.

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

## Found afterwards

- In `REPEATABLE READ`, a write looks its table up at the present, and its query at the snapshot. After another's swap, an `UPDATE` so copied the old table's rows
  into the new one, and its guard passed, since those keys had not changed there. Such a write now gets `40001`.
- A lone serializable `INSERT` holds no snapshot, and first gave the catalog the stamp 0 for it. That lies below any recovery's barrier, so it would have failed for ever after one.

## What stayed

The turnstile that holds back a table's writers while it is replaced, and the rule for which replacements fail if one gets through. A writer's pass now lasts
until its transaction ends. A transaction that has rows waits at a turnstile for only 2 s, since the holder may be waiting for its locks, and no one sees that cycle.
