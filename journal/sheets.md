# A log's entry as a matrix

## The problem

An entry listed its rows one after another, at about 4 bytes each. Three logs wrote those bytes and two links carried them, so a long load waited for the disk.
Each replica then made Arrow arrays of them, only to scatter the cells into a [frame](frames.md). And rows that came series by series made no frame at all, on any replica.

## The options

| | | |
| --- | --- | --- |
| Name series by number, or a roster by its hash | not built | Replicas number their series apart, and an entry would no longer be readable alone. The keys of a burst are already a small part of it. |
| Use the codec of [pages](pages.md), and copy them into the memtable | not built | A page has one kind of number. A sensor's readings were single floats on some turbines and decimals on others. |
| **A matrix by sensor, with a codec of its own** | built | One sensor's readings are alike, where one turbine's are not. An entry still stands alone. |

A write of at least 4 machines and 256 rows, whose values are numbers without nulls, becomes [sheets](../crates/model/src/rows/sheets/mod.rs). A column has a decimal scale, and a line has a bit that says
its readings were single floats. A sheet holds differences from the one before. Corrections lie loose between the sheets, so rows with one key keep their order.

A replica copies the columns into its frame, and digests them there. If anything is irregular it decodes the entry to rows, as before. The older forms are still written for other rows, and read.

The node that takes a write also [regroups](../crates/model/src/rows/regroup.rs) rows that come in another order, once for all replicas.

## What it gave

Three nodes on six cores of a host with AVX-512, at a load of 60 to 300 on 32 cores. *Before* is c3b6fcaa. CPU is in ns a row, for all three nodes; so are the bytes written to disk.

| | before | after | bytes, before | after |
| --- | --- | --- | --- | --- |
| live, 10,000 turbines, three pairs side by side | 556; 539; 591 | 528; 509; 561 | 19.4; 18.9; 18.8 | 11.3; 11.0; 11.0 |
| of which applying | 116; 115; 126 | 95; 96; 105 | | |
| bulk, 2,500 turbines for 8 minutes, one run each | 263 | 211 | 17.2 | 7.0 |
| the same, with sheets but no change at the door | | 236 | | 7.4 |

The live runs ended before anything settled. The time that the whole fleet takes to load was not measured.

`tests/measure/shapes.py`, in three pairs taken in turns:

| | before | after |
| --- | --- | --- |
| bulk, series by series | 1,593; 1,388; 1,355 | 622; 588; 669 |
| in another order each time | 1,815; 1,571; 1,451 | 1,017; 917; 1,166 |
| bulk | 607; 570; 510 | 455; 441; 488 |

Sparse rows, late rows, corrections and rows with a time each moved by less than the noise.

`import` itself reads CSV for 840 to 870 ns a row, where it took 980 to 1,040. With the nodes' share that is lost in the noise: in four runs of `tests/measure/ways.py`,
CSV cost 2.5 to 3.6 times what Flight did, and line protocol 1.8 to 2.4 times. **The aim of 1.5 is missed.**

## Wrong guesses

- **That the entry's form was most of a live row.** It gave 5%. A live write still takes about 42 switches of thread and 4.6 to 5 ms. The kernel has only 24% of that, and the first 70 functions 45%.
  The rest is code that runs once for each wake, with cold caches. Fewer wakes, or code laid out by a profile, would have to come next.
- **Unpacking cells one by one** took 4.2% of a bulk load. In digits of at most 8 bits, and with a fused multiplication for the division by the scale, it takes 2.4%.
- **The check for rows that are sent again** decoded each entry whole, for 5%. It now looks at one key first.

## What is left

**A third of the CPU for a row is not reached,** live or in bulk. Of a bulk row, settling has about 30%, applying 26%, the door 24% and packing 12%.

A write to several partitions still takes up to 9 round trips. Our commit cannot take fewer than 5, or 4 for a presumed upload. Naming the transaction by a spare stamp would save one.
Staging without a stamp would save another, but a leader that has been written off could then confirm a part.

These were weighed for live writes, and not built. The gains are estimates from the profile.

| | gain | against it |
| --- | --- | --- |
| a follower commits by itself | 3 to 5% | It must know that the leader has synced. |
| no heartbeats in busy groups | 3% | A lost node would be noticed later. |
| a connection remembers its schema and dictionaries | 1 to 2.5% | |
| applying on the thread that commits | 2% | |
| `O_DIRECT` for the log | 2% | |
