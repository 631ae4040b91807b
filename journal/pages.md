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

To follow.

## Wrong guesses

- **That the prototype's gain of three to seven times would carry over to panels.** It does to a plain chart of one sensor. The varied panels gained a third at first sight, and nothing in a refresh.
  Their profile was flat before and is flat now: no function has a twentieth. An hour's panels pay as much for their *cells* (settling, packing tiles, sketches, finishing) as for their rows.
- **That pages would be quicker than plates at an edge.** They are about as quick, with no memory and no invalidation. A strip of ten rows costs more to set up than to add.
- **That a strip should end wherever its cohort does.** In a table without cohorts each series is one, so strips had eight lanes, and most blocks were too empty for pages. A test that asserts the share of paged rows found it.
- **That only tables with one value have sensors.** With several, strips ran across the last tag, and a scan of one column read over a tenth of the file.
- Rust's shift of each lane by a variable count guards against counts of 32, which cost a fifth of the AVX2 loop. Whole pages now have a loop for each width up to 14, with constant shifts.

## What is left

- **Stacks for edges.** Frames make one strip of several blocks' few rows, and pages do not yet.
- **A merge does not only join pages.** It decodes them to runs and codes them again, and reads the new file back row by row. Digests and summaries could be worked out in the lanes.
- **Histograms by the minute,** for sketches and expressions over long windows.
- Sums after arithmetic, and squares, still write their doubles to memory.
- By-turbine cells cost 30 to 40 ns each, from settling to finishing.
