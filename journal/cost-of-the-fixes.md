# What the fixes cost

860ddf4 against 05637b0, which has the fixes on the path of every write and panel: what peers remember of a disk, the log's file system, the limit on a write's size,
a fresh stamp for each upload, and the optimiser's rules that are switched off. The smaller fixes that reviews added after it, such as claiming room for new series, are not measured.

Release builds ran in turn, three times each, as six nodes on a 32-core machine that ran nothing else:

    scripts/bench.sh --profile shard --scenario cost --panels varied --seed 7 --history 3m --warmup 15s --duration 15s

| median (range) | 860ddf4 | 05637b0 |
| --- | --- | --- |
| panels per CPU-second, beside ingest | 155 (146 to 162) | 139 (139 to 145) |
| panels per CPU-second, with ingest stopped | 221 (184 to 233) | 221 (210 to 228) |
| a panel's p99 wait, in ms | 26.7 (25.9 to 28.6) | 28.1 (25.4 to 30.9) |
| live rows per CPU-second, in thousands | 218 (213 to 229) | 199 (192 to 227) |
| bulk rows per CPU-second, in thousands | 1,170 (1,134 to 1,245) | 1,180 (1,120 to 1,217) |
| a write's median wait without panels, in ms | 4.5 (4.5 to 4.6) | 4.9 (4.9 to 5.0) |
| a write's p99 wait beside panels, in ms | 11.0 (9.9 to 11.4) | 12.0 (11.5 to 13.5) |

Where the ranges do not overlap, the whole load takes about a tenth more CPU, and a write waits 0.4 ms longer. That would fit the stamp that each upload now asks for, but no fix was measured alone.
The runs are short and have little history. They had no analysts, so the cost to joins, sorts and `DISTINCT` is not known. No checked answer was wrong.

## A second measurement

860ddf4 against 0d67edf, in the same way. That commit also has writes in parts, the eviction of series, more fsyncs of the log, and the hashes of long answers' rows.

| median (range) | 860ddf4 | 0d67edf |
| --- | --- | --- |
| panels per CPU-second, beside ingest | 151 (127 to 152) | 133 (123 to 136) |
| panels per CPU-second, with ingest stopped | 212 (206 to 216) | 201 (195 to 211) |
| a panel's p99 wait, in ms | 29.3 (26.5 to 31.5) | 31.9 (30.9 to 34.7) |
| live rows per CPU-second, in thousands | 153 (150 to 175) | 202 (197 to 203) |
| bulk rows per CPU-second, in thousands | 1,133 (1,129 to 1,229) | 1,067 (1,048 to 1,120) |
| a write's median wait without panels, in ms | 4.9 (4.6 to 5.2) | 5.4 (5.4 to 5.5) |
| a write's p99 wait beside panels, in ms | 10.5 (10.3 to 14.0) | 13.9 (13.1 to 14.5) |

A whole run took 5% more CPU, a write waits 0.5 ms longer, and bulk loads cost 6% more. The gain in live rows is not to be believed, since 860ddf4 gave 218 the first time.
Long answers and backups, which now read all that they share, were not measured. No checked answer was wrong.

## A third measurement

860ddf4 against 9cf3e85, in the same way. (A try at 894ef37 gave no figures, since its limit on the time to build was set too low.)

| median (range) | 860ddf4 | 9cf3e85 |
| --- | --- | --- |
| panels per CPU-second, beside ingest | 165 (159 to 167) | 150 (143 to 152) |
| panels per CPU-second, with ingest stopped | 251 (237 to 261) | 233 (207 to 250) |
| a panel's p99 wait, in ms | 26.4 (25.3 to 27.3) | 24.7 (24.0 to 26.8) |
| live rows per CPU-second, in thousands | 254 (242 to 269) | 184 (144 to 213) |
| bulk rows per CPU-second, in thousands | 1,256 (1,239 to 1,272) | 1,137 (1,133 to 1,235) |
| a write's median wait without panels, in ms | 4.3 (4.1 to 4.4) | 4.7 (4.4 to 5.0) |
| a write's p99 wait beside panels, in ms | 10.3 (9.8 to 10.3) | 12.4 (12.1 to 12.4) |
| CPU-seconds of a whole run | 240 (236 to 243) | 263 (252 to 269) |

A whole run takes a tenth more CPU, as do panels and bulk loads, and a write waits 0.3 ms longer, or 2 ms at its p99. Live rows cost 28% of their rate here, but that figure is the least steady: 860ddf4 has given 218, 153 and 254.
No checked answer was wrong. Two of the three runs of 9cf3e85 had one warning or error each in the nodes' logs, whose text was not kept. The few fixes after 9cf3e85 were not measured.
