# One snapshot for a transaction, and a drop that waits for its commit

**Superseded** by [real transactions](real-transactions.md). Nothing below is how Trefoil works now.

## The problem

`BEGIN ISOLATION LEVEL REPEATABLE READ` was parsed and forgotten, so two counts in one transaction differed after another client's write.
And `DROP TABLE` took effect at once. pandas' `to_sql(if_exists="replace")` sends a drop and then a `CREATE TABLE` that Trefoil refuses,
so it cost the table. The rows were in the trash for a day, and no error said so.

Writes are saved as they are made, and that was not to change. The options below were reasoned about. Only the chosen ones were built.

## Isolation

The first query takes a snapshot, and the later ones are pinned to it. The question is what to do with writes, which land after that snapshot.

1. **Make such a transaction read-only.** That is simplest, but postgres_fdw sends all its inserts in `REPEATABLE READ`.
2. **Move the snapshot on after each write.** A query would see the write, and others' too, without a word.
3. **Refuse only what would show the difference.** Chosen. A write before any table has been read just delays the snapshot. After one, a query is refused
   if it names a table that has been written since, and so is any `DELETE`, which would remove rows that the snapshot lacks.

A node does not parse queries, so "names a table" means that some token is that name. That can refuse a query needlessly, as for a column of the same name, but cannot miss one.
Views would change this.

A first design had `DELETE` and `INSERT ... SELECT` take the snapshot too. Then `DELETE; INSERT ... SELECT` would have failed with the deletion already saved.
Then only a query whose rows go to the client took it, which went too far. Copying old rows to an archive and then deleting them lost a row that another client wrote in between, where PostgreSQL keeps it.
So an `INSERT` that names a table takes the snapshot too, and that `DELETE` is refused.

Nothing detects that another client has written a row since the snapshot, where PostgreSQL gives `40001`. `SERIALIZABLE` promises that, so it refuses every write after a read.
`REPEATABLE READ` allows it, since copying from one table to another needs it, and the manual says that the last write wins.

## Dropping

1. **Refuse a drop inside a transaction.** Most drivers open one around every statement.
2. **Drop at once, and restore from the trash on a rollback.** A node that is killed never rolls back. Others find no table meanwhile, and if a new one has taken the name,
   their acknowledged rows go to the trash with it.
3. **Hide the table from the connection, and drop it at the commit.** Chosen. The connection's settings carry the list, and each snapshot is seen through it.
   A worker applies it by itself, since it caches the catalog by its version.

A new table of the same name has to take rows before the commit. It is created under another name, which the same list maps. The commit is one change of the catalog:
drop the old, and drop and restore the new under its name. No format changed for that. If the node dies first, the new table stays under its odd name. Hiding it from
listings would have left it taking room unseen, and expiring it would need a lease in the catalog.

The statements of one message were left out at first, so `psql -c "DROP ...; CREATE ...; INSERT ..."` with a bad row left an empty table. Their drops wait for the message's end.
A statement about the trash commits them early instead of failing, since `DROP TABLE t; PURGE TRASH` has always worked.

## Everything else that is parsed

Each setting, option and clause was read through.

| was ignored | is |
| --- | --- |
| `search_path`, both idle time-outs, `default_transaction_isolation`, Flight's headers for other settings than three | obeyed |
| `pg_cursors`, `pg_prepared_statements` | filled in. psycopg asks the first before it closes a cursor, so it could not be refused |
| `local` as a value, which was taken for `DEFAULT` | a value, but for `TIME ZONE` |
| a late `READ WRITE`, `lc_monetary`, `EXPLAIN (FORMAT JSON)`, `FORCE_NULL` in `COPY TO`, `ESCAPE` after `ANY`, `FOR UPDATE` of the catalog, a schema before a column that is not its table's | refused |
| Flight's transaction ids and ingest options; the name of another database | refused |

A cast of a text to a date may run on any replica, which knows only the plan. The zone gets there in Arrow's type, and the order of `DateStyle` has no such place.
So it is in the function's name, as in `date_dmy`. Cached plans are keyed by the order and by the search path.

The name in `CONSTRAINT k PRIMARY KEY` is still not kept. Frameworks write one by themselves, so refusing it would stop them, and keeping it needs a field in every table.

The tests are `tests/transactions/test_transactions.py` and `tests/clients/test_settings.py`. Most send the same statements to PostgreSQL.
