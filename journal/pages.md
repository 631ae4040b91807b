# Pages: storing what the vector kernels want

## The problem

A first sight cost 2.5 ns a row in merged files and 8 in flushed ones, and twice that without AVX-512. Only a third of it was arithmetic. The rest found keys and gaps, and undid Rice codes and predictors.
A run is decoded from its start, so ten seconds of it cost nearly as much as five minutes. [Plates](plates.md) hid that behind a cache of 5.4 GB, with 1,300 lines that had to follow every write.
A prototype had stored 32 seconds of 16 turbines in fields of one width, and took 0.4 to 0.8 ns a row. It had no times, corrections, nulls or AVX2, and nothing of the query around it.

## The design

A [page](../crates/kernels/src/lanes/page/mod.rs) is 32 rows of 16 lanes, and holds any cells bit for bit. A [block of pages](../crates/store/src/segment/value_pages/mod.rs) is a second kind of block in the same segment.

| question | chosen | why not the others |
| --- | --- | --- |
| A new kind of file, or of block? | a block, which keeps its keys | Summaries, rollups, replacements, salvage, backups and `inspect` then needed no change, and the rows keep their order. The keys repeat what the masks say, for 0.05 bytes a row. |
| Who makes the strips? | the segment's writer, from its planned runs | The memtable's lanes are a site's lines, not the layout's order, and it keeps corrections and late rows apart. Copying its pages would have needed a second planner. This way costs two transpositions. |
| Uneven clocks | the time vectors stay, and are read only when a time is asked for | Times in each strip would take 1.25 bytes a row. Sharing them between sensors fails, since one dead sensor shifts all later lanes. A day's decoded vectors are 11 GB, which charts of whole seconds now never touch. |
| Doubles in the lanes, or digits? | [digits](../crates/kernels/src/lanes/digits.rs) while a strip has one scale | [Lanes](lanes.md) chose doubles because neighbours differ in their scales. A page has one number of places, and a bit for each lane that went through a float. 300 rows of doubles and of their results overflow the nearest cache, and digits do not. |
| When is a block paged? | by its tags, its fill and its size | Lanes of different sensors take the bits of the noisiest. One value with all its digits makes a page 64 bits wide. Such blocks stay packed. |
| Edges: a cache of blocks, or blocks cut by time with a checksum for each slice? | neither | An edge reads its sensor's whole five minutes: 170 kB, which is a ninth of a refresh. Worked out, not built: thirteen small reads would save a quarter of that, and a cache half, for as much memory as plates took. |
| Size | each segment is packed when its rows are 26 hours old | See below. |

Three things make digits quick, and each is exact:

- A test of a value becomes a range of digits, and an extreme is found among digits. Arithmetic that keeps the order is done to the extreme alone.
- Whole numbers are added in 32 bits. Decimals that went through a float are made by one division of floats, and added in one double. Only the others need two grids.
- A sketch counts the stored digits. Whether rounding to a float changed a decimal follows from whether a power of five divides its digits, which takes one multiplication.

## Measurements

All are CPU time on a virtual Intel host with AVX-512, whose load was 60 to 550 on 32 cores, and where one program moved by up to twice. So the two versions of a pair ran **side by side on one core**, unless the text says otherwise.
"Before" is eade15ee and "now" is ac9bf817's store. The example checks no answer: the store's tests do, and the whole fleet's checker did.

`partition -- --turbines 625 --sites 6 --seconds 1000 --uneven-clocks --layout by_sensor --sights`, for one sensor at a time, on seeds 7312 and 7311:

| ns a row, merged / flushed | AVX-512, before | now | AVX2, before | now |
| --- | --- | --- | --- | --- |
| `count(*)` by 7 s | 0.95 / 5.2 | 0.59 / 2.8 | 1.02 / 5.1 | 0.51 / 2.9 |
| `avg`, `min` and `max` by 7 s | 2.63 / 8.1 | **1.20** / 4.3 | 3.95 / 9.9 | **1.49** / 5.3 |
| the same by 37 s | 2.36 / 6.6 | 0.90 / 3.6 | 4.89 / 9.2 | 1.33 / 4.0 |
| `avg` by 1 s | 3.63 / 8.4 | 2.29 / 7.1 | 5.94 / 14.8 | 2.05 / 7.2 |
| `avg` where `value > 20`, by 7 s | 2.84 / 9.8 | 1.37 / 4.9 | 3.31 / 9.5 | 1.30 / 5.0 |
| `last` by 7 s | 2.97 / 8.1 | 1.88 / 4.8 | 3.72 / 12.7 | 1.78 / 5.3 |
| `avg` by turbine and 7 s | 8.45 / 15.6 | 5.27 / 9.0 | 8.13 / 14.6 | 7.15 / 11.8 |
| flushing; merging | 83; 42 | 90; 48 | 79; 41 | 85; 48 |

The varied panels of 64 such partitions (`--shards 64 --panel-rate 1200 --live 120`), in cores, before and now:

| seed, history, instructions | first sights | refreshes | all | CPU-seconds to open all dashboards |
| --- | --- | --- | --- | --- |
| 1, 65 min, AVX2 | 6.35, 4.04 | 4.65, 4.80 | 11.0, 8.8 | 1,336, 788 |
| 1, 65 min, AVX-512 | 5.85, 4.22 | 5.04, 5.19 | 10.9, 9.4 | 1,160, 783 |
| 7313, 30 min, AVX2 | 6.27, 4.76 | 5.00, 4.88 | 11.3, 9.7 | 1,001, 736 |
| 7314, 30 min, AVX2 | 4.95, 3.89 | 5.10, **5.69** | 10.0, 9.6 | 1,096, 847 |
| overviews on `by_time`, which has no pages: 1, 20 min, AVX2 | 0.84, 0.72 | 1.63, **2.10** | 2.5, 2.8 | 185, 191 |

The process's peak memory fell from 354 MiB to 264, which is the plates. Scans of rows cost what they did (3.7 ns a row for every value), except a turbine's four sensors: 80 µs for 51. Looking up a corrected row took 580 ns for 655.

Each change by itself. These are single runs, in turn and not side by side, so only the first two rows are well above the noise:

| change | `avg`, `min` and `max` by 7 s, merged: AVX-512; AVX2 | the varied panels, AVX2 |
| --- | --- | --- |
| before | 2.55; 4.0 to 5.2 | 10.0 cores |
| pages, widened to doubles, with plates | 1.38; 1.98 | 8.2 |
| no plates, digits, and sketches by digits, which were not built apart | 1.01; 1.49 | 8.4 |
| constant shifts, one group for a strip, squares of floats without their errors | nothing that shows | not compared |

**The whole fleet gained nothing** from an early state (8e79844c), with six minutes of history and without AVX-512: 24.9 and 29.2 cores, against 25.7 and 27.1. Only `by_sensor` had pages then, and nearly all rows were in flushes of 30 s.
Rice decoding still took 2.2 cores, and unpacking pages 0.1. So most reading was of the other two layouts, where plates had served as well, and of flushed blocks that corrections had made too empty.
Merging took more. In the second run it fell 174 segments behind, and a node peaked at 10.3 GiB of its 8. **That peak was not traced.** The store alone, merges included, takes less memory than before.
Nor did it gain from the state that landed, with pages in two layouts: 26.8 and 27.5 cores, against 25.7 and 28.9, and against 22.7 and 28.1 with only the new scheduler. Nodes peaked at 5.6 to 6.2 GiB.
Strips of packed runs still took 3.9 cores, and those of pages 2.8, each with what was done to them. **So pages are shown to pay on merged files only, and the fleet was never run for long enough to have many.**

### Size

A settled row of `by_sensor` takes 1.03 bytes as pages, and 0.55 packed. With two such layouts, three replicas take about 2.8 for 26 hours, and 1.85 after that. Over 90 days that is **1.86**.
Pages of a 30 s flush take about 1.6, and the whole fleet took **3.9** in its first minutes, for 2.5 before. The 1.86 is worked out, not observed. Packing writes each row of two layouts once more, a day later. Its cost was not measured.

### The distance to the roofline

The prototype took 0.40 to 0.53 ns for the second row of the first table, on a quicker host, where the store took 1.5 to 2.7. **We are at about twice that,** and an edge at about six times its 23 ns a series.
A count alone takes 0.5, of which copying the block from the kernel and its checksum are a third. Of the varied panels' first sights with AVX2, kernels are a third, sketches a tenth, and the copy a sixteenth.
Of a refresh, the edge in files is two fifths, the frames a sixth, planning a fifth, and finishing tiles a sixth.

## Wrong guesses

- **That the prototype's gain of three to seven times would carry over to panels.** It does to a plain chart of one sensor. The varied panels gained a quarter to a third at first sight, and nothing in a refresh.
  Their profile was flat before and is flat now: no function has a twentieth. An hour's panels pay as much for their *cells* (settling, packing tiles, sketches, finishing) as for their rows.
- **That pages would be quicker than plates at an edge.** They are about as quick, with no memory and no invalidation. A strip of ten rows costs more to set up than to add.
- **That a strip should end wherever its cohort does.** In a table without cohorts each series is one, so strips had eight lanes, and most blocks were too empty for pages. A test that asserts the share of paged rows found it.
- **That only tables with one value have sensors.** With several, strips ran across the last tag, and a scan of one column read over a tenth of the file.
- Rust's shift of each lane by a variable count guards against counts of 32, which cost a fifth of the AVX2 loop. Whole pages now have a loop for each width up to 14, with constant shifts.

## What is left

- **Run the whole fleet with an hour of history or more,** with pages and without. If it gains nothing there either, page only what merges write.
- The node's timer that has old pages packed has no test of its own. The store's side of it has.
- Two commits on the branch `pages` were not measured, and so are not in: 53006b30 keeps buffers for reading, and prices pages for the planner; e5ada40a hands a flush's cells to the writer unscaled.
- **Wide tables and 64-bit values were tested, but not timed.** Nor was a day of history.
- **Stacks for edges.** Frames make one strip of several blocks' few rows, and pages do not yet.
- **A merge does not only join pages.** It decodes them to runs and codes them again, and reads the new file back row by row. Digests and summaries could be worked out in the lanes.
- **Histograms by the minute,** for sketches and expressions over long windows.
- Sums after arithmetic, and squares, still write their doubles to memory.
- By-turbine cells cost 30 to 40 ns each, from settling to finishing.
