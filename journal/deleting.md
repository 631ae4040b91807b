# Deleting rows, and adding columns

## The problem

A turbine's month is 311 million rows in 30 partitions. Deleting it must keep every promise: older snapshots keep the rows, all
replicas agree on the digest at each position of the log, and summaries, rollups and cached tiles never count a deleted row. It must
not take memory for each row, nor hold up the writes to today's partition.

## Where the deletion is kept

| option | what speaks against it |
| --- | --- |
| A mark for each row, as for a correction | 40 bytes and more for each row, in memory and in every manifest: over 12 GB for that month. |
| Rewrite the segments at once | Applying would stop for as long as it takes, and the three layouts would take different times. |
| A list of deletions in the catalog, which every query applies | Each row would need its stamp for ever, to tell whether it was written before or after. Digests could not include it. |
| **A range tombstone on each segment that exists** | Summaries still count the rows. |

Only the last was built. A tombstone is the series and the time, and covers all rows of the files that have it. Rows that are written
later are in other files, so no row's own stamp is needed. It lives among a segment's marks, and so flushes, merges, copies, salvage and backups
carry it with code that was there already. In the store's test, deleting 12,000 rows adds under 100 bytes to the manifest.

## The digest

A replica keeps the digest of its live rows, so applying a deletion has to subtract theirs, which means reading them. In the layout that suits a
turbine least, that can be the whole site's day. To do it while applying would stop the partition's writes and queries for a minute.

So the rows are counted first, at the statement's snapshot, on background threads. The log entry carries the result. Applying reads only
what has changed since that snapshot, which for an old partition is nothing and for today's is its buffer. The backup needed the same function, to find the digest at its stamp.

That makes three replicas trust one number. If it came from a replica that was silently wrong, all three would fail their next audit, and
none could repair another. So two must arrive at the same. All three are asked, and the slowest is called off.

Counting first has two more uses. A partition with nothing to delete is not written to, so a sealed one stays sealed. And a failure
while counting, which is nearly all of the time, is a plain refusal.

## Summaries

The simplest rule is that a period which a tombstone touches is read from its rows. Then deleting one turbine's month would turn every
fleet-wide panel of that month into a scan of the shard, until thousands of segments had been rewritten. Instead the touched series are set apart.
The others keep their summaries and rollups, and the touched ones are read only in segments where they can have rows left. What is lost
until the rewrite is the summaries of cohorts, in that time and that partition. On one partition of 55 million rows (80 turbines, 100 minutes, three nodes, a build with assertions), an uncached average by region
read 95 blocks before and 760 after one turbine was deleted, and took 3 ms and then 20 ms of a replica's time. Its rows are over 13,000 blocks. This has not been measured under load.

On the same partition, deleting a turbine's 678,000 rows took 0.1 CPU-seconds on all nodes together, and a site's 6.8 million took 0.4. No node's memory rose by more than
1 MiB, and the two together added 46 bytes or fewer to each manifest.

Tiles needed nothing new: a deletion is recorded as a box of series and time, like a correction.

## Giving the room back

A deleted row must stay until the horizon has passed it. The horizon follows a partition's last write, so in an old partition it would never move.
A node that holds such rows therefore logs an empty deletion once 15 minutes have passed. Segments wait for that before they are rewritten, so that one rewrite
drops the rows, where rewriting at once would have taken two. A segment with more than 32 tombstones does not wait. On three nodes, half the series of two
sealed partitions were deleted, and 16 minutes later their replicas had gone from 9.8 MB to 4.9 MB with no other write.

## From a condition to series and a time

Every replica must find the same rows from the entry, and may not fail to. So the entry has values, and no expressions. The statement
is planned as a query for its rows. What the optimiser can hand to the scan as times and sets of tags goes in as it is. Whatever else the plan needs of the table
must be tags, and a second query lists the combinations that pass. That one rule covers functions, `OR`, subqueries and `USING`.

A condition on a value cannot be a tombstone, and is refused. We considered listing each series' first and last matching time, and accepting the statement
if the counts agreed. But then the same statement would work or fail by its data, and a row that was written meanwhile could go without meeting the condition.

## Adding a column

Nothing is rewritten, and no partition's log hears of it, so that sealed ones can sleep on. Three things make that safe.

- A file or a write that lacks a column has nulls in it.
- Nulls after the first value add nothing to a row's digest. So replicas that learn of the column at different moments still agree.
- A replica learns of it from whichever comes first: a wider write, which says its type, or a query, for which it looks in its node's catalog. The first design had
  applying wait for the catalog. That would have let a slow catalog stop a partition, and a recovery that lost the `ALTER` stop it for ever.

A replica whose node has not heard of a column turns away queries that read it, and the router asks another.
