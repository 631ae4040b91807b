# Continuous aggregates

[A later entry](frozen-trash.md) supersedes what this says of the trash, and of fencing a job's writes.

## The problem

Raw rows live for 90 days, and a turbine for 25 years. Ten-minute statistics must outlive the rows, and yet equal the query on them at every snapshot.
So a query must know exactly which stored buckets a write has touched. A stale answer to that is a wrong answer.

## Who knows what has changed

Only the last was built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| A stamp for each partition, up to which the view holds it, against the last writes that come with each stamp | Today's partition is written every second, so a whole day would always be computed. A new leader of the catalog forgets all last writes. |
| Ask the replicas, from their boxes around recent writes | Those are in memory, cover minutes, and go when a replica dozes. Keeping them means a new format, and a round trip to every partition before each plan. |
| Replicas update the view as they apply | A view has other shards and windows, so that is a write across logs. A minimum cannot be taken back. |
| **The catalog says which buckets are held, and a write must reopen them first** | |

This is [sealing](sealing.md) for ranges of time. The store is not changed at all. A plan is a function of the catalog, so the holdings are kept in the view's definition:
backups take them, and cached plans end with them, with no further code. The price is one change of the catalog for the first late write to a stored bucket, and two for storing it.

Finished values are stored, not states. They take ordinary columns, summaries and layouts, and any aggregate works, the median too.

## The races

`catalog/aggregates/model.rs` runs writers, jobs, expiries and restorations on the real catalog, with any step late, and answers each snapshot by later catalogs too.
It fails without any one of these rules:

- A write needs its buckets to have been open **at its stamp**. Open now is not enough.
- A job's write is refused once another job has begun. It carries the stamp that it was computed at, as an `UPDATE` does, so no new token was needed.
- A job checks at each snapshot that it still has its buckets.

**It found one bug.** With the view in the trash, raw windows were restored and corrected. The restored view kept their buckets final.

Two more rules came from reading. A window waits until the last bucket that overlaps it is past the retention, or a row could still be accepted into a final bucket.
And only a window from the trash makes a bucket live again: a new, empty window for the same time would otherwise wipe out the statistics.

The differential test found another. Arrays are stored as text, so a stored `array_agg` of floats lost the sign of a NaN, and a snapshot had two answers. Such a column is now refused.

## What it costs

`tests/measure/aggregates.py`, on three nodes of a crowded host, one run each. The view has a count, a mean, both extremes and a deviation.

| storing, for one partition of 72,000 series | µs of CPU for a series and bucket |
| --- | --- |
| ingesting its 600 rows | 423 before the view existed; 467 to 515 afterwards |
| computing, writing and flushing its row | 12 for the first bucket, and then 18 to 22: **4 to 5%** |
| the roofline: 600 rows at 1.3 ns, and one row ingested | about 2 |

The rise of ingest after the first ten minutes was not split between more merging, the host's load, and the leader's look at each write's times.
The whole fleet was not run with a view. Its series would be in memory twice.

| three years of one turbine | rows | as a plain union | with the aggregate split |
| --- | --- | --- | --- |
| one sensor, every bucket sent | 157,680 | 69 ms (160 of CPU) | the same plan: 190 ms (240), with the host's load at about 300 |
| one sensor, by day | 157,680 | 30 ms (90) | 66 ms (100), at that load |
| 120 sensors, by sensor | 18.9 million | 395 ms (2,280) | 51 ms (70) |
| 120 sensors, by 30 days | 18.9 million | 513 ms (1,900) | 51 ms (70) |

The view had two turbines, in 37 partitions. Sending all 18.9 million rows in 100 ms was not tried: they are a gigabyte.

The view is a `UNION ALL`, so at first an aggregate over it had every stored row sent to it. It is now split into one for each branch, and the store works out its own from summaries.
Rounded sums would have changed the last bits with what happens to be stored, so the parts are exact sums.

## Calendars

Months and local days are listed once, from 1970 to 2100, by walking back through `time_bucket` itself. Runs of equal widths make that about 1,400 pieces for months and 500 for days.
Rules of zones in the catalog would have let two releases disagree on a change. If a zone's rules change later, the list is out of step: see `docs/materialized-views.md`.

## Left undone

- A late row has its bucket stored again for all series, at most once in five minutes. A site that sends a lost day costs a day of the fleet's statistics. Holdings for each shard would cut that 64 times.
- An aggregate of an aggregate is refused. Reopening would have to cascade.
- One node computes all of an aggregate's pieces, in turn.
