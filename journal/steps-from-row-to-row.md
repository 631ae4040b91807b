# Steps from row to row, and the newest rows

## The problem

A log of events (`value <> lag(value)`), a time-weighted mean and a counter's rise all depend on the order of rows, and tiles hold only what ignores order. So each refresh sent every row of its window
to one worker: 144 million for an hour of the fleet. The newest rows above a level were searched for anew each time, by bisecting estimates and counting. A chart joined to `generate_series`, or with its gaps filled, was planned in full by a worker at each refresh.

## Options for `lag`

| option | what goes wrong |
| --- | --- |
| The asker keeps the events, and reads again what has changed. | The fleet has 37 corrections a sensor between refreshes, over five minutes. That is 12 million rows each time. |
| Replicas drop the rows that cannot matter, and the window runs on the rest. | Rows that were not neighbours become so, and may pass a test of two levels. |
| A cache of its own on the replica. | It would repeat tiles, patches and single flight, and do nothing for counters. |
| **A state that holds stretches of consecutive rows.** | The store must say when it has given all the rows of some time. |

Only the last was built. A stretch has its first row, its last, and what the steps between came to. Stretches that overlap are found at any merge, and the query is then a plain scan, so a wrong closing costs time and never an answer.

The first plan was to close a cell when it is cached. But until then it keeps 24 bytes a row, which is 1.3 GB for a day of one partition. So a sweep is cut where segments begin, and closes after each slice. It takes no differences, no summaries and no branches.

The test need not run inside the state. Its conjuncts on the earlier row and on the later are two ordinary columns, and one flag covers the comparisons that equal values fail. The whole filter still runs on the asker.
Where those columns are the whole test and the rows are only counted, the state is a count: noisy sensors cross a level millions of times an hour.

## The newest rows

The search for a chart's last buckets now serves rows too, and remembers for ten minutes which try sufficed. A short try changes the `lag` of each series' first row, so only the rows after the latest of those count.
Rare rows are asked for as groups of one row each, so that tiles keep them and summaries rule out the rest. A count goes first, since a try that overshoots into dense rows would make millions of groups.

## Series

Arrays are never bounded, so a template could not have one. Its step now takes the set's arguments, and calls the same function with a limit of 20,000 values.

## Measured

Ten minutes of 1,250 series, in single runs on a crowded host.

| | first sight | refresh |
| --- | --- | --- |
| events, counters and weighted means | 35 to 47 ms | 5 to 10 ms, and up to 20 in a crowd |
| the newest rows, where they are rare | 9 to 19 ms | 4 to 6 ms |

A first sight takes about 55 ns a row. Decoding is 35% of that, so it is three times its floor. One round of refreshes took 98 to 141 ms. It was probably routed to another layout, but that was not traced.

`mixed` on 1,875 turbines, at 150 panels a second, missed none and had none wrong, with a p99 of 89 ms. It has not been run on the whole fleet, nor against a peer.

**A wrong guess.** A stretch first claimed all the time of the slice that closed it, not only that of its rows. Neighbours then seemed to overlap, and queries fell back to scans. The answers were right, so no test saw it until that run of `mixed` did. The test now reads `EXPLAIN ANALYZE`.

`lag` is still a scan where times tie, where a turbine is in two places, over text or several columns of values, and for tests of the gap in time.
