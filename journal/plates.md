# What a refresh reads and keeps on a replica

[Pages](pages.md) have since replaced the plates that this entry describes.

## The problem

On the whole fleet, scans took 14 of 28 cores, and most of that went to panels of a region, a model or the fleet. Those make about 16,000 requests of partitions a second.
The fleet can only be run with minutes of history, where few windows have a trailing edge. So the figures here are of one partition with 65 minutes, which gets all that the
varied grammar asks of it, scaled to 64:

```sh
cargo run --release -p trefoil-store --example partition -- --turbines 625 --sites 6 --shards 64 --panel-rate 1200 \
    --uneven-clocks --seconds 3900 --live 160 --layout by_sensor --query refresh
```

A refresh took 470 µs there, and read 67 blocks for twenty new or departing seconds. A Rice run is decoded from its start, so ten seconds of it cost nearly what five minutes do.
And each series was read by 30 panels in every ten seconds, on average.

The host was crowded, and one program's figure moved by up to twice. So each run also prints what applying and flushing took meanwhile. **Trust only the ratios, and those roughly: each is of one run.**

## The options for the edges

| | | |
| --- | --- | --- |
| Finer tiles ahead of the trailing edge | not built | With uneven clocks, the second that an edge cuts still needs its rows, and so the whole cost of finding them. |
| Guess where each panel's next edges will be, and keep the rows there | not built | Worked out at 1 to 5 GB, and a refresh that is late by a second misses. |
| Restart points in runs | not built | They cost bytes on disk. And keys, clocks and the read itself are over half of the cost. |
| Decoded blocks, by segment | not built | Corrections scatter one second over ten segments, and each flush or merge would start again. |
| **Plates: one sensor of a whole partition for some seconds, true at a stamp** | built | One lookup serves a sensor. Lanes have one order, so a group's turbines lie together. |

A *plate* is made only for a span whose lanes have lately been wanted several times over, so a lone panel reads its files as before.

## What each step gave

| step | cores | for each core of applying and flushing | plates | tiles |
| --- | ---: | ---: | ---: | ---: |
| before | 7.4 | 19.4 | | 8.1 GB |
| plates with one scale each | 5.7 | | 7.2 GB | |
| a floor and a float's rounding for each lane; plates are dropped sooner | 5.0 | 14.6 | 2.4 GB | |
| a core, digests as keys, a tile up to the last settled second, fewer old buckets, and the newest plates five seconds at a time. Quicker reading of segments came with these. | 4.6 | 10.6 | 1.8 GB | 6.9 GB |
| the same without stacks, in a run beside it | 5.2 | 12.9 | | |
| slots by column, and prefetching. Smaller sketches came with these, and made the tiles smaller. | 3.9 | 10.4 | 1.8 GB | 4.1 GB |
| stacks of frames too, and plates a minute ahead, with earlier merges | 3.6 | 9.0 | 3.1 GB | 4.1 GB |

The row of 3.9 took 2.5 cores in a quiet minute. The changes within one row were not measured apart. Plates now reach half a minute ahead again, since first sights make better use of that memory.

- A **stack** puts the blocks of one group above one another in a strip. An edge has ten rows, and setting up a strip costs more than adding those.
- The **core** of a table is most of its tiles merged. The *middle* that it replaces was made anew for any correction, and five-minute windows had none. Its gain by itself did not show above the noise.
- A chart's **old buckets** were kept for eleven minutes, and all of them for its first minute. Now they are kept as far back as askers have lacked any, and a large chart drops the others at first sight.

## First sights

One sensor has a fifth of all panels, so its last hour is read about three times a second by pages that are being opened. With no limit on memory:

| a span gets plates at | 65 minutes: cores for each of applying | plates | 6 minutes | plates | CPU-seconds to open all dashboards |
| --- | ---: | ---: | ---: | ---: | ---: |
| never | 19.8 | 3.1 GB | 11.3 | 1.3 GB | 239 |
| 40 recent uses | 17.1 | 4.9 GB | | | |
| 16 | 16.1 | 7.6 GB | 10.4 | 2.6 GB | 205 |
| 6 | | | 11.2 | 3.3 GB | 178 |

So the threshold rises as the cache fills. With 4 GB for plates and an hour of history, edges take most of that, and no gain for first sights showed above the noise.
The fleet's nodes held 4.3 GiB of 8 meanwhile, and evicted warm tiles. So tiles now borrow up to 1.5 GiB there, which the governor takes back before it does anything else that costs.

## Plates by themselves

The last code with each use of plates switched off, for refreshes and first sights together, with the memory of six nodes of 8 GiB. The three ran side by side, three times.

| plates for | cores | of which first sights | µs to refresh a plain chart | blocks for a request | plates |
| --- | --- | --- | --- | ---: | ---: |
| nothing | 8.8, 9.2, 8.2 | 3.4, 3.5, 3.2 | 287, 299, 262 | 65 | |
| edges | 7.1, 6.6, 7.7 | 3.6, 3.2, 3.8 | 158, 150, 173 | 30 | 2.4 GB |
| edges and first sights | 7.2, 6.0, 5.9 | 3.4, 2.9, 2.9 | 165, 138, 133 | 24 | 4.6 GB |

Five faults were planted, such as a write that a rack ignores, a plate from after the snapshot, and a stack across groups. The random tests caught each.

## Wrong guesses

- **That one sensor has one scale.** Half the models send their decimals through a float. One scale for a plate then fell through to eight bytes a value.
- **That a correction could just take its second out of a plate.** In a layout that begins with time, making that second again reads every block, once for each sensor. The new value is now put in.
- **That overviews of all sensors would gain.** They need 120 racks for a sixth of the lanes: 1.41 cores in place of 1.56, for 1.7 GB. A question of over 32 racks uses none.
- **That a new cache entry lives until its refresh.** The cache gave entries that had not been used again 3% of its room, which the pages that are opened fill in five seconds.
- **That plates could take their room from tiles.** With a third for them and no loan, a node of the whole fleet missed about 80,000 tiles and as many selections in 100 s. Panels come round in a cycle,
  so a cache that is a little too small misses a lot.
- **That a refresh would cost 35 µs to read and 35 to plan.** Nearly every line that it touches has left the processor's cache in ten seconds.

## The distance to the roofline

The aims were 20 µs for a partition besides reading, and tens of nanoseconds a series. **The first is missed by four times.** A plain chart or table takes about 160 µs on the crowded host, for some 700 series.
Half of that is reading, which is about 110 ns a series for both edges, where it was over 400. Of the 3.6 cores:

| cores | what | the lead |
| ---: | --- | --- |
| 0.6 | making plates, mostly at trailing edges | Uneven times take about two fifths of a plate, and are the same for all of a turbine's sensors. |
| 0.55 | adding plates | |
| 0.5 | the newest seconds from frames, and edges that too few want | |
| 0.7 | planning, in which no function has over a tenth | One entry for all of a node's partitions would divide this by ten. But it would go cold whenever one of them is routed elsewhere, and a correction that cannot be subtracted would have all ten read again. |
| 1.2 | merging tiles and states, and naming groups | A ranking with a sketch sends a state for every turbine at each refresh. |

Overviews of all sensors take 1.5 to 1.9 cores more in the other layouts, where they took 2.0. Their trailing edge is still decoded at each refresh. So is that of an aggregate which reads two values, or goes row by row.
