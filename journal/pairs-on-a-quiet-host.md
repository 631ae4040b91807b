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
