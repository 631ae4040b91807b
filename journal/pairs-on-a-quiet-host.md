# Old and new in turns, on a quiet host

Each host had 32 virtual cores of an AMD EPYC without AVX-512, and ran only six nodes and the driver. Release builds took turns with the whole fleet, 1,200 varied panels a second and a time-out of 5 s.
Each comparison had another host. No checked answer was wrong, and `trefoil verify` passed after every run. *Stolen* is the mean of a whole run, with its loading, in cores.

## Did the fixes of losses and leaks cost speed?

**These pairs cannot tell.** They have 20 minutes of history, 60 s of warm-up and 40 s measured, on seeds 92101 to 92103.

| | a8b54d98 | f24d2f5e |
| --- | --- | --- |
| missed, of 48,000 | 239, 404, 0 | 118, **2,851, 2,351** |
| p99, ms | 2,581, 4,431, 67 | 1,730, missed, missed |
| the nodes' cores | 24.7, 24.5, 17.4 | 24.4, 22.9, 19.8 |
| stolen | 0.6, 0.6, 0.4 | 0.4, **2.2, 1.2** |

The newer program lost the two pairs in which it had three times as much stolen, and won the other. Its write path is [no slower side by side](a-live-row.md).
The runs showed two other things. One program's cores move between 17 and 25 from run to run. And f24d2f5e refused 5% of the panels while its nodes used 20 cores of 32, which led to [the change in admission](tolls.md#admission).

## One slow machine, with tolls alone

Six nodes have five cores each and six minutes of history. From the start of the 50 s of warm-up, node 4 keeps only two of its cores. 30 s are measured, on seeds 92201 to 92203. At most 0.02 cores were stolen.
452f511f has the tolls, the changes to stamps, and the first gains in the store. It lacks the changes to admission and to leads.

| | a8b54d98 | 452f511f |
| --- | --- | --- |
| missed, of 36,000 | 219, 483, 193 | 0, 0, **3** |
| p99, ms: all | 3,275, missed, 3,208 | 80, 85, 147 |
| a turbine; a site | 72, 38, 76; 71, 62, 126 | 24, 30, 42; 36, 46, 62 |
| a region; a model | missed; 259, 267, 444 | 115, 115, 248; 86, 81, 172 |
| the fleet | missed | 289, 228, 396 |
| the nodes' cores | 15.1, 15.2, 15.8 | 14.1, 14.0, 16.3 |
| the slow node's | 1.98, 1.98, 1.99 | 1.41, 1.47, 1.50 |
| refused in all, mostly in the warm-up | 6,035, 6,768, 4,543 | 2,065, 1,219, 1,582 |

Every class holds three times its target. The three misses were a region's panels that timed out, one in each 10 s. That fits one dear panel which stays on the slow node, and was not traced.

## Twenty minutes, with all the changes for speed

5af20480 took turns with a8b54d98 on seeds 92301 to 92303, with the times of the first comparison. [performance.md](../docs/performance.md#twenty-minutes-of-history) has the figures.

**No gain in cores shows, where the aim was a third.** In the two undisturbed pairs the cores were 18.3 and 17.3, and 18.9 and 19.9, and the newer program's p99 was the longer in both.
Gains of 6% in refreshes and 11% in first sights would be about 0.7 cores, which is less than the noise. So the slices' gains again did not show on the whole fleet.
The day turned during the second pair, so that only its newer program had two windows. Both of the third had.

The first run of a8b54d98 took 25 cores with only 0.3 stolen, as did two of the first comparison. We take that for other guests on the same physical cores, which steal time does not show. That is a guess.

After each of its runs, 5af20480 played one case of the slow machine, on the same seed:

| | missed, of 36,000 | p99, ms: a turbine; a site; a region; a model; the fleet | the nodes' cores; the slow one's |
| --- | ---: | --- | --- |
| node 4 on two cores | 0 | 32; 32; 99; 81; 218 | 13.3; 1.3 |
| the catalog's leader on two cores | 0 | 34; 39; 147; 74; 198 | 13.1; 1.3 |
| no slow node | 0 | 27; 39; **163; 106;** 195 | 17.4 |

Node 4 had handed over all its leads by the end. The catalog's leader had kept its own, probably since its toll stayed under 2. The last two runs had two windows.
**The control is no better than a8b54d98's,** whose three earlier runs on another host took 15 to 16.5 cores, and it refused 3,266 panels in its warm-up, against their 890 to 1,710. It had no pair, so that may be its seed or its second window.

## What stands in the way

- **The work of wide panels.** A region's p99 misses its 100 ms in every run of both programs. A partition's refresh is [forty steps of 1 to 4% each](trimming-a-refresh.md#what-stands-in-the-way), a [first sight](heavy-first-sights.md) still grows with its window,
  and [a live row](a-live-row.md) is paid for write by write. Trimming has now been tried on each twice. What is left is a design with fewer steps for each partition, and summaries that serve more measures.
- **The noise.** Three pairs cannot show a gain of under a tenth.
