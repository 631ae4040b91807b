# Replacing a reading only where somebody has asked for it

## The problem

Any table with a `timestamptz` in its key replaced duplicates. That suits a collector, and ruins a history table or a list of alarms: two alarms of one second gave
`INSERT 0 2` and one row. Three other known bugs were the same loss. A copy from a staging table gave readings one time, `import --create` guessed too short a key, and
a reading replaced one that had been [rounded](nanoseconds.md) to its time. Each had a guard of its own, and each guard had holes.

## Options

| option | against it |
| --- | --- |
| Refuse every stored key, as PostgreSQL does | A collector could not send a batch again after `40003`, and a row's columns could not come apart. It is there as `'error'`. |
| Replace only with `on_duplicate = 'replace'` | It breaks every script from the manual, whose tables have layouts or a retention. Whoever writes those has read what such a table does. |
| **Refuse only other values, in tables without options** | It was chosen. Nothing is lost, and sending rows again stays safe. |

The replicas needed nothing new. They already refuse a rounded row that would change a stored value, so the session marks every row as rounded.
The rule is a field of the table's declaration whose default is to replace, so old catalogs and backups keep their behaviour without a conversion.

**A guessed key** was a comment on some columns, and a query before each batch. It missed any column that the first file did not show as constant, and two imports at once both passed it.
As a fourth value of the option it is made together with the table, and the replicas judge it in log order.

**A statement's own rows** are not judged by the replicas, which merge them first. The session keeps 32 bytes of hashes for each row. A set in memory would end at a few million rows,
and a query without an order must be judged whole, since in a table that replaces no replica would notice a later batch replacing an earlier one. So the hashes are sorted in runs of 8 MiB, which go to a temporary file.

## Cost

A table that replaces pays nothing, except that a query without an order has its rows hashed and sorted. Any other table pays that for each write, and waits until a replica has looked up its keys.
