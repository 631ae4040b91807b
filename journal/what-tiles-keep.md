# What is pushed down, and what tiles keep

Figures are from a crowded host of 32 cores, where CPU times moved by up to twice. *The whole fleet* is 40,000 turbines and 1,200 varied panels a second, with four minutes of history.

## Constants among the keys

`SELECT DISTINCT site, now()` made `now()` a key of each row, and so read them all. Its value was also compiled into the grouping, so no cache knew the next refresh.
A rule of the optimiser now computes such keys above the aggregate. If no other key is left, it keeps a count, so that no rows still give no group.
To do it in the pushdown alone would have left a plan to compile for each `now()`.

By itself, on one partition of 625 turbines with ten minutes of history and 100 panels a second, such a drop-down took 120 ms of the replicas' CPU, and now takes 0.3. Panels per CPU-second, less ingest, went from 155 to 169 (one run each).
That cost grew with the rows of a region, so the model of the whole fleet and a day gave it 466 cores.

## Corrections spoil groups, not tiles

With that gone, `system.queries` showed that refreshed *tables* took 55% of the replicas' CPU. An overview of a site's 120 sensors cost 100 ms at every refresh, nearly as much as its first sight.
A site corrects about one reading a second, up to five minutes late, so half of the overview's tiles had been touched, and each was read again for all series.

Now a narrow write empties only its groups' cells, and a *patch* reads only their series. In the store's test, 30 corrections read 330 blocks where there are 1,200.
With the vector engine, which came at the same time, refreshed tables went from 5.4 ms to 2.6, and those overviews to about 30 ms. A run of patches alone was spoilt by other load, so their gain by itself is not known.
A patch still opens a block for each turbine in the layouts that do not start with the sensor. That is why single rows are now mended by difference, and patches are left for what cannot be subtracted.

Finer tiles for the last five minutes were considered. They do not help, since reading costs by the series and the gap, and hardly by the row.

## Memory

On the whole fleet a node holds about 40,000 entries. Its 870 MB of tiles missed 59% of the time, and its 190 MB of selections 85%.

| change | size before | after (worked out, not measured apart) |
| --- | --- | --- |
| A key has the digest of a subquery's list, not the list. | about 100 kB for a region | 16 bytes |
| Cells keep only the bytes in which they differ. | 24 bytes for a mean | about 11 |
| Panels share their series and groups by filter, and keep no bit for other series. | 12 to 33 kB for each panel | 3 to 8 kB for each filter |
| Buckets over 11 minutes old are dropped, once every asker has known them for a minute. | all of a chart | a fifth of an hour's |

**A wrong step.** Series and groups were first cached for each panel, from 32 series up. That held two sets of 75,000 bits for each, and thrashed. Shared by filter they missed 17%, but took 490 MB until the bits were dropped.

With the first two and the sharing, the whole fleet's live tiles were 1.2 GB a node. So a node now gives tiles a quarter of what it has beyond 4 GiB, up to 1 GiB more.
Old buckets are dropped only after a minute, or a backfill would have each refresh drop what its own second request needs.

Tiles of one second are now made only for what is asked every three seconds or oftener. At one refresh in ten seconds, none was ever used twice.

## Cliffs that were found by reading

The first two do not show with four minutes of history, and were not measured. The others were timed as in [outer-aggregates.md](outer-aggregates.md#measured).

- **All tables read again at once.** When a window's start enters a tile of five minutes or an hour that has no buckets, the rest of it is read again. On one grid, every table of that length did so in every partition within
  the same ten seconds: about 13 billion rows for the hour's alone. Each entry that cannot use summaries now has a phase of its own.
- **A ranking of a family of sensors had no tiles,** since 7,500 groups in 35 tiles were over the limit of 262,144 cells. The limit is now 64 MiB.
- **A shifted time,** as in one period laid over another, was a key of each row. It is now a grid with another origin. A refresh went from 8 to 47 ms on the replicas to 1.
- **A count in bands of values,** by a join to `VALUES`, sent every row to a join. Each band is now a `FILTER`. A refresh went from 400 to 640 ms in all to at most 20.

## What is left

Planning, caching and sending one partition's share of a refresh took about 120 µs besides its reading, where the aim is 40. A third of that is finding blocks.

These kinds are still not incremental:

- **`lag` over raw rows.** A tile would hold the events whose later row is in it, and how far back their earlier rows lie. The first row of each series in a window needs the last of the partition before,
  and a turbine may have series in two shards, so the asker would have to stitch the ends. Not built.
- **The newest rows beyond a threshold** are found by bisection and a count at each refresh.
- **A chart that is joined to `generate_series`** has incremental groups, but is planned by a worker each time.

Templates and `scan/operators` still each have their own group and join.
