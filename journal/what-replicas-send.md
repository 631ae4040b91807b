# What replicas send at a refresh

## The problem

On the whole fleet, the threads that take queries used 6.1 cores, and the profile was called flat. Split by what lies above each sample, it was not. Of those cores and the scans' own,
5.8 were outside the store's reading, and 2.8 of them only moved partial aggregates about. Half of that was page faults, on buffers of many megabytes.

**The wrong guess** was that parsing, templates, routing and encoding rows were the cost. Filling in a template took 0.10 cores, encoding rows 0.12, routing and quotes 0.32, and planning 0.22.
A node already sent one part for all its partitions. A slice of six shards showed none of the rest.

Three things made the parts large:

1. A wide chart has a correction somewhere in its last five minutes at every refresh. So its margin grew to 375 s, and each partition sent every bucket of that again. A sketch of a short bucket holds each value, so those were nearly all its rows.
2. The bytes of a call's states were copied at each of five merges, and all cells went through one accumulator.
3. A ranking of turbines named, sent, merged and sorted 40,000 groups for each sensor, to keep ten. `count(DISTINCT turbine)` sent all their names too.

## Late rows

| option | why not, or what it costs |
| --- | --- |
| The asker keeps states, and replicas send differences. | A sketch that has joined buckets, and most extremes of a state sensor, cannot have a row taken out. Not built. |
| Each node keeps its merged part. | One round, but the wire and the asker's merging stay, and it is a second copy of the tiles. Not built. |
| Ask for the newest buckets, and then again for any that changed. | Each partition is planned twice, at about 100 µs. It is what a small chart does when its margin was too short. |
| **Ask first which buckets changed.** | One more round, of about 10 µs a partition. |

A chart asks first if the buckets within its margin took over 12 kB in a node's reply. The fleet has 37 corrections a sensor between refreshes, so by arithmetic buckets of a second gain eightfold, and those of ten seconds little.
A region's gain more.

## Rankings

A partition's best ten hold the fleet's, provided that no group is in two partitions. Outer aggregates check that by claims, which would be a hash for each group again. The directory of tags proves it beforehand, and the verdict is kept under the lists' ids.
Ties go by the tags on the replica too, since nearly all readings of a state are zero. A window that crosses midnight has each turbine twice, and gains nothing.

## Measured

Cores on the whole fleet at 1,200 panels a second, one run each, on a crowded host. The second run has the first two causes mended, but also jemalloc and other changes of that hour, so the gain is not this work's alone.

| | before | after |
| --- | --- | --- |
| merging on the asker | 0.86 | 0.27 |
| merging on the nodes | 0.68 | 0.32 |
| finishing | 0.55 | 0.32 |
| serialising, and the reverse | 0.36 | 0.23 |
| receiving | 0.31 | 0.22 |
| all outside the store | 5.8 | 5.3 |

Moving the parts costs half, but most of that went elsewhere: sending and awaiting fragments rose by 0.36 cores, with the added round. The shortened rankings came later, and were not measured apart.

## What is left

An answer still takes about 5.4 ms of the query threads, against a goal of 2. Of that, 2.5 ms is the store's reading, done inline. The floor is the kernel's share of the messages, 0.6 to 0.75 cores. Merging sketches takes about 1.5.

A new shape takes about 3 ms of CPU to plan, twice: in a worker, and then in the node. That is 0.5 to 0.6 cores, and no optimiser rule takes over 0.03. The second build stays, since the first is what shows the statement to be safe.

Whether a merge runs on the thread that received it goes by the number of groups, not their bytes. So a few large sketches can hold a query thread up. That was not tried otherwise.
