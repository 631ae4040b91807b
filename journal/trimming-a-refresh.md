# Trimming a refresh again

The aim was to halve what a refresh costs on the replicas. **These changes took about 6% off most refreshes, and 15% off an overview with a percentile.** We found no large piece of work that can be left out.

## How it was measured

```sh
cargo run --release -p trefoil-store --example partition -- --turbines 625 --sites 6 --shards 64 --panel-rate 1200 \
    --uneven-clocks --seconds 1500 --live 140 --copies 2 --layout by_sensor --seed 501 --query refresh
```

Overviews are `--layout by_time --live 240 --copies 1`. The host was an AMD EPYC with AVX-512 and a load of 20 to 170, on which one program's figure moved between 112 and 189 µs.
So the programs of each comparison **shared one core,** and each figure is of one such run. The same program on two cores differed by 2%, and once a gain of 2% showed there as a loss of 6%.
The example checks no answer. The store's random tests do.

## Where a refresh's time goes

| a refresh of one partition, on average | µs | values read | strips | cached cells added; packed |
| --- | ---: | ---: | ---: | --- |
| a chart | 91 | 6,300 | 18 | 180; 32 |
| a table | 89 | 8,900 | 24 | 68; 25 |
| a ranking of turbines | 339 | 11,600 | 83 | 7,300; 2,300 |
| an overview of all sensors; with a sketch | 757; 6,232 | 190,000; 280,000 | 380; 320 | 2,000; 1,100 |

- **Hardly a row is read twice.** A chart reads 12 s, of which 10 are new. On the whole fleet, refreshes that read far more blocks than the same panel's others were 2% of all refreshes' CPU.
- **It is mostly instructions, and not waiting for memory,** as [we had thought](late-batches-and-large-states.md). When each refresh was first run against a second cache, so that its code and rows were near the processor, it took only 27% less.
- **No step is large.** Finding and copying frames takes 20%, adding them 13, the old edge in files 12, finishing tiles 15, other planning 20, making sketches 7 and the totals 3. The allocator is 8% within those. No line has 4%.

## What changed

Each row is against the program before it.

| change | all on `by_sensor` | where it shows |
| --- | ---: | --- |
| 1. All ranges share one pass over the memtable and one search of each roster. A list's values are asked for while the list before is added. | -2.6%, -1.9% | tables and rankings, -4% |
| 2. A tile's members lie side by side. Corrections are worked out in one pass, in two cells for each that they touch. Totals take the cells without a copy. Groups keep their names and hashes. **These four were not timed apart.** | -3.8% | charts -8%, plain overviews -5% with change 1; tiles take 4% less memory. Rankings with a sketch were 16% **slower** in that run, and 3 to 10% slower in three others beside it. |
| 3. A table's last tiles are cut where its refreshes end, so none is completed later. | 0% | with a sketch: tables -10%, overviews -12%. With a deviation: tables -6%. Charts were 2% slower, and so keep their grid. |
| 4. A table with a cell for every few series has tiles of 30 s, for 10. | | rankings: refreshes -3%, first sights -10 to -20%, and 30 to 45% less memory. With 60 s, refreshes were 10% slower. |

Change 4 was timed in a trial of its rule alone, with 20 minutes and with an hour of history. As it landed, rankings' tiles went from 1,683 MiB to 994, and all tiles from 5,046 to 4,181.
That run also had the changes to first sights, and took 6% less in all. But **plain charts and tables were 5% slower in it,** which was not traced. Change 4 does not touch those.

Seven faults were planted, such as a second that two tiles leave out, a lost range of members, and a chunk that only one of its ranges reads. The random tests caught six.
The seventh left joined groups with the names that their scope had kept, and now has a test of its own.

## Tried, and not kept

| trial | result |
| --- | --- |
| Loading a word of each line of a frame, or of its first, in place of prefetching | the same within 1%. With no prefetching at all, charts and tables were 3% slower. |
| A core that grows only once a minute, even if it has been corrected | nothing: -0.5 to +0.5% |
| A new core begins 75 s after its window, for 45 | a further -2% with a sketch, which is within the noise |
| A partition passes up to 8 MiB of long states to its node unmerged, for 384 KiB | overviews with a sketch -6%, and plain ones +2%. It would hold twenty times the memory. |

## Weighed, and not built

These are worked out from the profile and the grammar of the varied panels, as shares of all refreshes' CPU.

| idea | might save | why not |
| --- | ---: | --- |
| Sums and extremes of each frame's column, shared by all panels | 6 to 8% | Two panels in three have a test, a formula, a first or last value, or a state that needs the rows. |
| Recent frames as digits, shared by the panels of a sensor | 4 to 16% | It is [plates](plates.md) again, which had to follow every write. |
| Packing frames every 6 s | 5% | It costs the writes about as much. |
| Reading the old edge a minute ahead, and keeping the rows around each expected start | 4%, and 8 with an hour | It serves only clients whose period is steady to a tenth of a second. |
| A cache of the old edge's checked blocks | none | The copy from the kernel streams. Picking 40 pages out of cold memory would take as long. |
| Running totals, less the rows that leave | 6% | Only a third of tables have no extreme, and those would lose the tiles that a zoom uses. |
| Keeping the resolved series with the tiles | 2.5% | About 850 MB more for the fleet. |
| [One keeper for a node](who-keeps-the-states.md) | up to 30% | A correction that cannot be taken out has all the node's partitions read, and a moved partition empties the entry. |

## What stands in the way

The limit is about 25 µs, and a plain refresh takes 70 to 100. What is left is some forty steps of 1 to 4% each, which every partition takes for every panel.
Only a design with fewer of those would halve it: one keeper for a node, or fewer and larger partitions. Either needs states from which any corrected row can be taken out, or a cheap way to read one group of many partitions again.
