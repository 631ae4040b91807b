# Gathering an hour into one file

## The problem

A busy partition has a file for each five minutes. In a layout that begins with the sensor, one sensor and model has about 30 kB of each, so a day of it takes 288 files, each with its own list of blocks and its own reads.

## Options

| option | why not |
| --- | --- |
| larger segments in every layout | A layout with few groups already has a megabyte in a row for each. It would write every row again for nothing. |
| name the layout, or go by its first tag | Tables differ. What matters is how little of a file each group has. |
| a file for a day | A correction or a deletion would rewrite 3.5 GB, and the summaries of cohorts would not fit in memory. |
| **gather a slice's segments if each of 16 or more groups has under 256 KiB** | |

Runs keep their grain, so nearly all are moved undecoded. It is the last thing that a replica does, is no part of its backlog, and waits until the hour is over by the stamps as well as by the rows.
Otherwise a pause or a `CHECKPOINT` would gather the hour that is still being written.

With 16 stripes, an hour's list would have had 4,000 blocks, and each edge of a sliding window would have looked through one. Stripes now have 512 blocks at most.

## Figures

`partition --turbines 200 --sites 2 --seconds 3960 --write-seconds 10 --uneven-clocks --layout by_sensor`: 89 million rows, cached, on a crowded host. One run each. The old one is e671b24e, so times also have other changes in them.

| | 13 files | gathered |
| --- | --- | --- |
| blocks for one sensor and model, an hour | 97 | 53 |
| for four sensors of a turbine | 115 | 55 |
| for one sensor | 238 | 179 |
| for ten seconds of all series, in the past | 1,705 | **2,545** |
| bytes a row | 0.618 | 0.582 |
| merging in all, ns a row | 58 | 57 |

The third writing costs what a sort within one grain does, 12 to 18 ns a row of one replica. For the whole fleet that is under a tenth of a core, and 3 MB/s. It takes what merging by runs had saved in that layout.
A short window of many series reads half as many blocks again, since blocks now straddle periods. That is `by_time`'s kind of query. An incremental backup that had the twelve files sends the hour again.

We expected `by_region` to gain as well. By this rule it is left alone. Its turbines' runs would lie as far apart in one file as in twelve.
