# What the fixes after 0.2.0 cost the main job

**The question.** The fixes add work to paths that every statement takes: a write carries its snapshot and a deadline, each run checks its rights, and more memory is charged.

**Method.** The two builds took turns on a host that ran nothing else: 32 virtual cores of an AMD EPYC, and 128 GiB. The seeds were 27011 to 27013, and each list gives the runs in that order.

```sh
TREFOIL_MEMORY=8GiB scripts/bench.sh --profile wide --panels varied --seed 27011 \
    --history 10m --warmup 80s --duration 30s --timeout 5s --check-time 5s
```

| waits in ms | 0.2.0 (27786b8d) | d68fe4d5 |
| --- | --- | --- |
| panels for each second of CPU, with ingest | 41.9, 41.0, 43.4 | 42.3, 43.8, 41.0 |
| panels refused or timed out, of 36,000 | 947, 703, 9 | 1,500, 30, 109 |
| panels' p50 | 43, 43, 20 | 59, 21, 35 |
| panels' p99 | missed, missed, 393 | missed, 545, 789 |
| writes' p99 | 94, 94, 48 | 157, 47, 70 |
| studies refused or timed out | 37, 22, 0 | 45, 3, 9 |
| fullest node's peak, GiB | 5.6, 6.6, 6.0 | 5.5, 6.8, 6.5 |
| wrong answers | none | none |
| seconds that the virtual cores waited for their host | 70, 37, 1 | 88, 6, 3 |

**Result.** No cost shows beyond the spread of the runs. The worst run of all is the later build's. This load takes nearly all the cores, so the misses follow the last row more than they do the build.
Three runs could not show a cost of a few percent.

**Later fixes.** The same method, with the seeds 27021 to 27023:

| waits in ms | 0.2.0 (27786b8d) | 4331ff42 |
| --- | --- | --- |
| panels for each second of CPU, with ingest | 51.8, 41.8, 44.2 | 51.2, 41.7, 47.2 |
| panels refused or timed out, of 36,000 | 0, 221, 3 | 0, 191, 3 |
| panels' p50 | 11.5, 37.2, 24.5 | 11.3, 33.2, 16.9 |
| panels' p99 | 277, 950, 485 | 222, 1,036, 331 |
| writes' p99 | 43.5, 72.1, 62.2 | 38.5, 69.9, 55.6 |
| studies refused or timed out | 0, 7, 0 | 0, 7, 0 |
| fullest node's peak, GiB | 5.65, 6.33, 5.91 | 5.45, 6.39, 5.88 |
| wrong answers among those checked | none | none |
| seconds that the virtual cores waited for their host | 8, 91, 24 | 95, 28, 10 |

Again no cost shows, and the worst p99 is the later build's. Here the misses follow the seed. Fixes after 4331ff42 are not measured, among them the timer by which a worker checks its own memory.
