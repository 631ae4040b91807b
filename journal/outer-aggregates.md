# Aggregates of aggregates

## The problem

A sum over turbines of their means in each bucket is how a fleet's output is charted. The store worked out the inner groups, and the node that was asked added them up.
A partition of 625 turbines and 1,000 buckets has more cells than the store took (262,144), so it declined, and each refresh was a scan. Smaller ones were too large for the asker to keep.
These are 2% of varied panels. By the model of the whole fleet with a day of history, they took 151 cores, at 0.9 µs a cell.

## The options

1. **Raise the limits.** The fleet's chart of an hour has 14 million inner groups. To keep, send and regroup those on each refresh would still take seconds. Not built.
2. **Finish inner groups on the replica only where the table's definition allows it,** because they are grouped by the tags that it is sharded by. That fails for the common case:
   the table is sharded by site, the groups are turbines, and nothing says that a turbine has one site. Not built.
3. **Finish them on the replica, and check.** Chosen.

The inner answer is taken for a table with the same time and tags and a column for each measure, so the outer aggregate is an ordinary `Grouping` of that, and is planned, merged, cached and finished by the same code.
It may keep the buckets or drop them, and may have formulas, `FILTER`s, a `HAVING` beneath it, and any function that has a state.

## The check

Each replica *claims* its inner groups, as 64-bit hashes of the window and the tags. The asker uses an answer only if no hash comes twice. Equal tags have equal hashes, so a collision can cost time, but not a right answer.

| what is shared | what happens |
| --- | --- |
| a bucket that crosses the end of a window | both replicas send its inner groups unfinished, and the asker folds them |
| a few groups of a chart, such as a turbine that has moved | the asker names them, and those are sent unfinished |
| many groups, such as regions, or any if the buckets are dropped | the asker asks for the inner chart alone, keeps that, and folds it |

To learn this only from an answer would double the first sight of every chart by region. So a first sight of several partitions begins with a round of claims alone.

## What a refresh reads

Outer cells are cached in tiles of 1, 6 and 36 buckets, and inner groups are worked out in slices of 131,072 cells.

**A wrong guess.** Inner tiles were first kept only for buckets of over ten minutes, since at 1.2 ns a row it would be cheaper to read a bucket again. But a row of a fresh segment costs 10 ns or more, and with seven corrections
a second in each partition, most buckets of the last five minutes are touched between two refreshes. On the whole fleet, these were the dearest refreshes left: 280 to 380 ms, and 8,000 to 18,000 blocks, which was most of the history.
Now a correction has only its outer group read again. Buckets of over 40 s keep inner tiles for their last nine minutes, in which corrections are mended by difference.

## Measured

Three nodes on a crowded host, with 1,250 series in two shards and an hour of rows (4.5 million). Before each refresh come ten seconds of rows and one correction.
These are milliseconds of CPU, from one run each, with the range of four refreshes. The first sights also gain from the vector engine. A refresh now reads few rows, so its gain is from this change.

| buckets | first sight at e671b24e | now | refresh at e671b24e: all processes (replicas) | now: all processes (replicas) |
| --- | ---: | ---: | ---: | ---: |
| 5 s | 1,700 | 190 | 980 to 1,340 (337 to 460) | up to 20 (1.3 to 4.7) |
| 10 s | 530 | 130 | 650 to 800 (265 to 315) | up to 20 (1.1 to 2.8) |
| 104 s | 180 | 40 | 10 to 40 (3.0 to 7.8) | up to 10 (1.2 to 2.7) |
| 5 s, dropped: each turbine's highest | 1,050 | 220 | 950 to 1,260 (356 to 399) | up to 20 (1.5 to 3.9) |

All processes' CPU is counted in ticks of 10 ms. Without inner tiles, the buckets of 104 s took 2.6 to 5.2 ms on the replicas.

A first sight costs about 130 ns for each inner cell (the difference between the first two rows, which is noisy), where the model asked for 50. A refresh costs about 1.2 µs a series, where the aim is 0.3.

## What is left

The inner groups cannot have keys of rows or of the calendar, and the outer buckets cannot be wider than the inner. Those are regrouped by the asker, as before.
A partition with a shared group caches nothing. The claims of the fleet are 400 kB at each refresh.
