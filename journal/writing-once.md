# Writing each row once

## The problem

A replica wrote a row twice. It flushed its memtable every 30 seconds, in runs of 30 readings, and five minutes later merged those files into one with runs of 300.
The two took 133 of the 178 ns that one replica spent on a row. Until the merge, a panel paid some 9 ns a row for the short runs.

The flushes came so often for two reasons. A memtable held a cell in 8 bytes, so five minutes of a node's share of the fleet would take over 5 GB. And the log can let go only
of what is in a file.

## The options

A node of the whole fleet takes 2.3 million rows a second.

| | | |
| --- | --- | --- |
| Pack the memtable, and keep the log for a whole spell | not built | The simplest. But the log takes 4.4 bytes a row: 4 to 6 GB a node for 420 to 600 s, and a restart would replay a billion rows. |
| The same, flushing only the oldest spell so that the log moves on | not built | By a model, 11 to 33% of corrections would find their row in a file, and leave a mark there. |
| Flush as before, but into segments that are cheap to write | not built | Each needs its index, dictionaries and summaries, which are much of a flush. Queries would still read ten files for a spell. |
| **Pack the memtable, and copy the packed bytes to a private file** | built | About a byte a row. The log and a restart's replay stay as short as they were. |

So what was a flush is now a *packing*. The frames of the frozen memtable become pages, in the codec that segments use. They stay in memory, and go as they are to a file,
`N.pack`, which the manifest names. Only a restart reads that file. When a spell has closed, its packed frames *settle*: they are written once, as the segment that the merge used to make.

- **The order of things did not change.** Packed chunks keep their ids, so marks, snapshots and branches refer to them as they did to plain ones.
- **A node that is short of memory settles sooner,** and then merges as before. So does a replica at rest, after a minute.
- **Nodes wait for 240 to 360 s,** so that the replicas of a node do not all settle in the same second.
- The rules that merged for the sake of readers (`for_readers`, `pays_for_itself`) had nothing left to do, and are gone.

## What it gave

`partition --turbines 625 --uneven-clocks --load-only`, in ns of CPU a row for one replica, beside eade15ee. The host had AVX-512, and a load of 40 to 240 on 32 cores.

These are the medians of three runs of 600 s each, taken in turns on one core. *After* includes the framing by bursts that is described below, and [pages](pages.md) in the segments of the last two layouts.

| | decode | apply | pack | flush or settle | merge | in all | its range |
| --- | --- | --- | --- | --- | --- | --- | --- |
| by time, before | 5.9 | 37.2 | | 90.2 | 76.6 | 211 | 196 to 212 |
| after | 5.8 | 22.7 | 8.3 | 56.0 | 0 | 92 | 90 to 104 |
| by region, before | 5.9 | 38.2 | | 88.3 | 54.6 | 189 | 168 to 189 |
| after | 5.9 | 22.4 | 8.0 | 46.3 | 0 | 82 | 80 to 87 |
| by sensor, before | 5.8 | 38.4 | | 72.5 | 60.7 | 178 | 178 to 183 |
| after | 5.8 | 22.7 | 8.3 | 46.3 | 0 | 83 | 83 to 89 |

So three replicas take 257 ns where they took 578. Of that, bursts gave 46 and writing once 275.

**The runs end with two segments where the old code ended with one.** A slice whose spells fit one segment is still merged when it ends: that was 35 ns a row in a load of 900 s by time.

Three nodes with 1,875 turbines and 15 minutes of history, in rows a CPU-second. The live figures are of 5 s between two `CHECKPOINT`s, so they say little about spells.

| | in bulk | live | the fullest node's peak |
| --- | --- | --- | --- |
| eade15ee, one run | 2.10 million | 370,000 | 659 MiB |
| with bursts and packs, two runs | 2.75; 2.77 | 489,000; 500,000 | 686; 723 |
| later, on a busier host: ac9bf817, which has bursts and pages, one run | 1.55 | 391,000 | 826 |
| with packs as well, one run | 2.03 | 545,000 | 790 |

`tests/measure/shapes.py`, in one pair of runs, was 0 to 20% cheaper in eleven of its twelve shapes. **Bulk rows that come series by series went from 1,476 ns to 1,968.** [Regrouping them at the door](sheets.md) has since mended that.

What packs do for panels was not measured by itself.

## The way from the log to the memtable

[Frames](frames.md) left each row to find its series, and to look at that series' last time. Now a *burst* (one turbine at one time) finds its line, and its cells are copied by the codes of its sensors.
A roster keeps a last time for each line, and the hashes for the digest in the order of its slots. Only what is irregular goes the old way. This is the step from 38 to 23 ns for applying.

The log's entry was left as it was, so there is no old form to replay. An entry that names its roster by a hash and carries packed cells is **not built**. By the profile it would save a replica
some 12 ns more: decoding (4.3), planning the bursts (3.6), the tally (1.4) and the scatter (2.2). [Sheets](sheets.md) later brought the packed cells.

## Wrong guesses

- **Turning frames on their side with vectors** took reading the memtable from 33% of a flush to 26%. The flush as a whole did not move beyond the noise: 35.3 ns before, 31.6 and 36.8 after.
- **The rest of a write,** such as its corrections, could make a roster of its own. That took series from the source's roster, whose writes then all went the slow way. It now makes none.
- **A pack that could not be read at the start** stayed unread, even when the error had passed. A replica with no peer never came back. It is read again now, as segments are.
- **Twelve seeds of the model test were too few.** A stack of packed strips had series only for the lanes of its first strip, so with a filter on turbines `last` and `count(DISTINCT)` could be wrong. Seed 37 was the first
  to show it, and the test now runs 40. With that mended, 440 seeds pass.
- **Packed and plain frames are read into one `Strip`,** and the plain ones did not reset a field that pages brought. Whoever adds a field to it must see to all its makers.

## What it costs

A segment with a damaged block loses that block. A damaged pack loses the whole range of time of its chunks, which is then fetched from another replica.

The whole fleet keeps some 0.7 GB of packed rows on each node, by the byte a row above. The share of memory for buffers grew to allow it.

## The distance to the roofline

A prototype applies a row in 2.3 ns and flushes it in 3.3. **The aim of a third of the CPU for a row, from the door to the file, is not reached by these steps.** What is left, for one replica:

| | ns | of which |
| --- | --- | --- |
| decoding | 5.8 | steps 1.9, narrowing 1.3, tags 1.1 |
| applying | 23 | late rows and look-ups 4.5, the digest 3.9, planning 3.6, the first rosters 3, the scatter 2.2 |
| packing | 8 | pages 35%, the file 25% |
| settling | 46 to 56 | before pages: the writer 35 to 47%, reading back and summaries 33 to 37%, reading the memtable 20 to 26% |

Settling unpacks pages to integers, for the writer to plan and code again. Where the segment is in pages too, they could be copied, or at least handed over as cells (`Stock::add_cells`).
Settling by sensor took 32 to 42 ns in single runs before segments had pages.
