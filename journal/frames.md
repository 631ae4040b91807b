# A source's batch as a frame

## The problem

Applying and flushing were the two largest costs of ingest: 312 and 286 ns a row over three replicas, of 1,650. A profile showed where it went.
A write was decoded to a time and five codes for each row, 28 bytes, nearly all the same as in the row before. Each row then found its series, by a binary
search if its turbine had a dead sensor. A flush gathered the rows from hundreds of chunks, and dealt them to their series by counting.
And a panel of one sensor took one value from each line of cache.

All times below are CPU on a host whose 32 cores had a load of 30 to 140. Single runs of one program differed by up to 1.7 times, so trust only large ratios.

## The options

| | | |
| --- | --- | --- |
| A matrix for each site, which grows by a line a second | not built | Views would need a length, and a flush a way to freeze part of it. Replacements and tombstones rest on chunks that never change. |
| Frames in the log, which name a list of series that was sent before | not built | An entry would depend on one that the log may have let go. |
| Scaled 32-bit cells | not built | It halves the memtable. But a series' scale is known only after some readings (161.0, then 161.2), and 64-bit rows would need a second form. |
| Cells by turbine, as they come | not built | A refresh of one sensor would miss the cache for each value. |
| **A chunk for each write, as a matrix by sensor of plain 64-bit cells, with a roster that a source's frames share** | built | Snapshots, freezing and marks stay as they were. Each replica finds the rosters by itself. |

A series has a *seat* in a roster, so the order of the rows does not matter. What does not fill half a roster is listed, as all rows were.

Three things in real batches shaped it.

- **3% of the series are missing from the first batch.** So series are not numbered as a matrix, and a roster is made again as they turn up, some six times in two minutes.
- **A correction comes in the same write as a batch.** It would take its turbine's line, and cut the batch in two. So a frame reaches only so far in time.
- **A source that sends other series each time** would get a new roster for each write. Rosters that served once are counted, and then none is made for eight times their rows.

In the log, the time and all tags but the last are now kept once for each *burst* of rows. Entries of format 12 are turned into bursts as they are read.

## What each step gave

`partition --turbines 625 --sites 6 --seconds 120 --uneven-clocks --load-only`, in ns a row for one replica:

| step | apply | flush |
| --- | --- | --- |
| frames, flushed as rows | 35 to 47 | 58 to 69 |
| flushed as runs | the same | 69 to 75: **no gain** |
| bursts, and a table in place of the binary search | 22 to 35, and 3 to 4 to decode | the same |

The example was not run on the old code. Runs gained nothing at first because the writer expanded each one's times again, and cut it at the grain. Its path for whole pieces came
later, and so a flush now ends its runs with the grain. That was not timed by itself.

Three nodes, beside e671b24e, one run each. The later rows include other work on the log, the writer and the doors.

| ns a row, three replicas | before | after |
| --- | --- | --- |
| bulk, 1,250 turbines, with these three steps and the first writer of runs | 550 | 287 |
| of which the threads that apply | 133 | 59 |
| of which those that flush | 199 | 116 |
| live, 5,000 turbines | 938 | 684 |

`tests/measure/shapes.py`, whose statements are small, so that what each write costs hides much:

| ns a row | before | after |
| --- | --- | --- |
| a second at a time | 910 | 785 |
| in another order each time | 1,639 | 1,236 |
| sparse (two runs) | 2,139; 2,473 | 2,417; 2,542 |
| late | 1,090 | 903 |
| 64 bits | 1,104 | 1,069 |
| a time of its own in each row (three runs) | 1,611 to 1,729 | 1,431 to 1,694 |
| a turbine at a time | 32,000 | 34,083 |
| wide; in two halves | 79,167; 111,250 | 72,500; 65,833 |
| bulk; series by series | 722; 965 | 424; 903 |

Sparse rows may be a tenth slower. They are planned as frames before they are listed.

## The distance to the roofline

A prototype applies a row in 2.3 ns and flushes it in 3.3. In the whole fleet, applying takes about 38. It waits for memory: a replica sees a site once a second, and by then
its series' numbers, last times, seats and hashes, 36 bytes each, have left the cache. As much again goes to copies on the way, since rows still pass through a `RowSet`.
Going straight from bursts to slots, with hashes in the roster's order and a last time for each line, would touch under half as much. It needs a second path beside the one for corrections, which [came later](writing-once.md).

**The aims of a third of the CPU for live rows, and a quarter in bulk, were not reached by these steps.**

## Memory

**A series takes more than it did, and the aim of 400 bytes is missed.** With 600,000 series on each node and a budget of 3 GiB, the peak went from 519 MiB to 720.
Seats and rosters add 14 bytes a series, and absent cells 5% of the memtable. The same program also has the allocator keep free memory for ten seconds, where it was one.
With a budget of 900 MiB, where it keeps none and flushes sooner, the peak was 461 MiB: 800 bytes a series, with the program itself. The rest was not traced.

## Wrong guesses

- That AVX-512 was the next gain for applying. A function of one addition, `Stepped::plus`, took 3% of a bulk load because it was not inlined across codegen units.
- That condensed chunks had to stay. A frame counts each line's rows, which answers "which turbines report", and a cohort's values are read as they lie.
