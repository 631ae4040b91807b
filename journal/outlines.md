# Dictionaries that are only glanced at

## The problem

One sensor's daily means over 360 partitions of 75,000 series took 400 CPU-ms each time, and 1,200 the first time. Reading the files was under a fifth of that. A third was ranking all series in the layout's order, to hold
625 of them against a few blocks, and a fifth was postings for all 120 sensors, to use one. The cache weighed each dictionary as if it had both, and so held 137 of the 225 that a node needed.

## The options

| option | |
| --- | --- |
| Share equal dictionaries between a shard's windows | Series are numbered as they arrive, so two days seldom agree. Not built. |
| Store the ranking | It is four bytes a series in each order, where the whole file has a few for each run. Not built. |
| **Use the file's runs** | Chosen. |

A run is one machine's consecutive sensors. A sensor's series are found with one subtraction for each run. A series' place in a layout is three ranks, of the tags before the last, the last and those after it, which are kept
for each machine and each sensor. Finding a place takes a search, so an outline counts them, and gives way to a ranking once that would have been cheaper. The cache weighs what a dictionary has, and again after each use.

## Figures

`long_queries`, on three nodes of 8 GiB and a host with a load of 100 to 250, in CPU-ms of all nodes. Each is one run: the first query after a restart, and the range of three more that name other sensors or turbines.

| | before | after |
| --- | --- | --- |
| a sensor's 90 days | 1,239, with a profiler; 389 to 446 | 535; 93 to 125 |
| a turbine's 90 days | 172; 25 to 38 | 42; 20 to 24 |
| a turbine's last reading | 82; 21 to 32 | 47; 14 to 25 |
| dictionaries in one node's cache; MB for each | 137; 2.6 | all 225; 1.2 |

[sizing.md](sizing.md#queries-over-many-days) has the same at 4,032 partitions. Loading all 5,760 was stopped there, for want of the host's memory.

## What is left

Reading a dictionary still writes eight bytes for each series, and hashes each turbine's name: about 0.6 ms in all. A list of all sites opens every dictionary once, since a listing may name a site whose rows are deleted.
The first drop-down after a restart waits for listings, and takes 120 to 250 ms against a bar of 100.
