# What naming clusters and chaining logs cost

Since 9b22ba1, [each log entry is hashed](chained-log.md), a write changes only the columns that it names, replicas are placed by another rule, decimal literals
are `numeric`, and `query` is several crates. None of it was done for speed, and any of it could have cost some. This measures them together, and not one by one.

All runs were on a 32-core host that ran nothing else, three of each version in turn, the old first, and none was thrown away. The new driver loaded both servers,
since the old one cannot read the new server's numerics. Each cell has the three runs in order.

## Varied panels, and a lost node

```sh
TREFOIL_DRIVER=new/target/release/trefoil TREFOIL_BIN=target/release/trefoil \
    scripts/bench.sh --panels varied --scenario loss --seed 73519 --duration 30s --check-time 10s
```

That is `shard` on six nodes at 300 panels a second, with a seed not used before. Its hour of history is too short for some windows of every class.

| | 9b22ba1 | b6c96b9 |
| --- | --- | --- |
| wrong answers, missed panels, refused writes | 0, 0, 0 | 0, 0, 0 |
| panels checked, of 18,000 | 2,570, 2,513, 2,561 | 2,567, 2,583, 2,549 |
| steady: p50, ms | 5.2, 5.8, 6.1 | 6.0, 5.9, 5.4 |
| steady: p99, ms | 49.8, 59.9, 61.9 | 59.7, 58.5, 51.8 |
| steady: writes' p99, ms | 18.1, 18.0, 17.9 | 19.1, 17.1, 16.0 |
| steady: cores | 3.0, 3.3, 3.2 | 3.3, 3.0, 2.7 |
| loss: p50, ms | 7.6, 8.2, 7.1 | 7.9, 8.1, 7.8 |
| loss: p99, ms | 82.3, 118.9, 74.0 | 89.2, 95.9, 79.9 |
| loss: writes' p99, ms | 21.5, 21.0, 19.1 | 22.5, 22.0, 21.3 |
| loss: cores | 4.6, 5.6, 4.2 | 4.8, 5.1, 4.9 |
| longest panel, ms (at most 2,000) | 570, 557, 471 | **620, 750, 655** |
| longest write, ms (at most 2,000) | 246, 155, 222 | 207, 241, 165 |
| worst 10 s over steady's p99 (at most 3) | 2.04, 2.00, 1.61 | 1.90, 2.13, 1.73 |
| worst class's 10 s over its target (at most 3) | **3.28, 5.04, 4.72** | **4.06, 5.52, 4.15** |
| writes of unknown outcome | 1, 2, 4 | 3, 1, 2 |
| rebuild ended, s (it began at 11) | 19.3, 20.3, 19.2 | 19.2, 20.3, 20.2 |
| bytes a row | 1.92, 1.95, 1.93 | 1.92, 1.95, 1.93 |
| fullest node's peak, GiB | 1.90, 1.92, 1.82 | **2.00, 1.92, 2.42** |
| CPU-seconds of the whole run, with loading and the driver | 1,219, 1,247, 1,173 | 1,246, 1,198, 1,160 |

Every run also checked the totals of all 419 million rows, and its replicas agreed.

**The panels' percentiles and the CPU time show no cost:** each new median is within the old range. That range is wide, so a tenth more on a p99 would not show.

Three figures are worse. The longest panel after the loss took longer in every run, by 18% in the median. Writes' p99 in that stage rose by 1 ms, and the
fullest node's peak by 5% in the median, and by a quarter in one run. We did not trace them. The driver kills the node with the most rows in `by_sensor`, which was node 6 before and node 5 after, so the
two versions may not lose the same replicas.

**Both versions miss one bar in every run:** after the loss, some class has 10 s with a p99 of over three times its target.

## The whole fleet

```sh
A="--profile wide --seed 48113 --history 4m --warmup 20s --duration 20s --timeout 5s --check-time 2s"
scripts/bench.sh $A --panels varied --panel-rate 400 --scenario burst
scripts/bench.sh $A
```

The history is far shorter than most windows, which flatters both versions.

| | 9b22ba1 | 479ba9d |
| --- | --- | --- |
| wrong answers | 0, 0, 0 | 0, 0, 0 |
| varied panels missed, at 400 a second | 43%, 23%, 30% | 32%, 28%, 26% |
| the same at 1,200 a second | 69%, 66%, 67% | 68%, 67%, 68% |
| the same at 400 again | 24%, 18%, 19% | 24%, 21%, 20% |
| varied: writes' p99 at 1,200 panels a second, ms | 199, 149, 217 | 213, 162, 235 |
| varied: fullest node's peak, GiB | 4.64, 5.46, 4.92 | 5.09, 5.04, 6.05 |
| fixed panels at 1,200 a second: missed | 0, 0, 0 | 0, 0, 0 |
| fixed: p50, ms | 10.2, 10.4, 10.8 | 11.1, 11.2, 9.0 |
| fixed: p99, ms | 99.7, 98.5, 110.6 | 103.8, 114.5, 83.3 |
| fixed: studies' p95, ms | 752, 820, 945 | 848, 877, 565 |
| fixed: writes' p99, ms | 52.3, 45.9, 61.2 | 48.8, 53.3, 41.5 |
| fixed: cores, with ingest | 20.4, 20.4, 20.9 | 21.1, 21.3, 19.5 |
| fixed: fullest node's peak, GiB | 3.96, 3.77, 4.05 | 3.52, 4.02, 3.87 |
| loading history for varied, millions of rows a second | 25.1, 33.4, 29.7 | 30.5, 31.2, 29.9 |
| the same for fixed | 33.3, 30.7, 31.2 | 30.2, 31.5, 33.3 |

Of the answers, 4 to 5% of the varied and 26 to 28% of the fixed were checked, as were the totals of all rows. The replicas agreed every time. We did not keep the CPU time of loading.

**The fleet stands where it stood:** both versions carry the fixed panels, and neither carries 400 varied ones a second. The fixed panels' p50 is 7% higher in the median and their
cores 3%, both just above the old range, but the new version also had the best run of the six. Under varied panels the driver could not get the nodes' CPU time in 17 of the 18 stages.

## Import

One CSV file of 10 million rows and 367 MB, with a time, two tags and a value: 10,000 series for 1,000 seconds. Each version's own program imported it into a new cluster of three nodes,
in a table of 8 shards. The count and the sum were right every time.

| | 9b22ba1 | 479ba9d |
| --- | --- | --- |
| wall time, s | 3.40, 3.25, 2.86 | **4.87, 5.01, 4.72** |
| the client's CPU-seconds | 1.30, 1.28, 1.22 | **5.13, 5.28, 4.97** |

**This is a clear cost: an import takes half as long again,** at 2.1 million rows a second in place of 3.1. The new client converts the values itself, and keeps about one core busy throughout.
That core is probably the limit, so converting on several threads is the first thing to try. We took no profile.

## The build

`cargo build --release` from nothing, with the packages already fetched, once each:

| | 9b22ba1 | b6c96b9 |
| --- | --- | --- |
| wall time, s | 600 | 349 |
| CPU-seconds | 5,845 | 5,276 |
| the program, MB | 239 | 260 |
