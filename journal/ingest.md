# Ingest

## The problem

The whole fleet is 4.8 million rows a second, into three replicas, on machines that also answer its dashboards. We
wanted that in three cores. Loading history took about 1 µs of CPU a row, so five; and nobody had tried small writes of
75,000 series a partition. The first try, of an eighth of the fleet, took **4.1 µs a row**.

```sh
scripts/bench.sh --turbines 5000 --sites 50 --shards 8 --history 5s --panel-rate 0 --duration 40s
```

**Every figure here is from 32 virtual cores that were shared, at load averages of 50 to 200.** The same work took up to
twice the CPU time from one minute to the next. Only figures that are said to be side by side can be compared.

In that run 39% of all samples were the kernel handing out fresh pages. This machine gives free pages back to its host,
so each is dear. A later run of the same version took 2.0 µs a row, so that share is not constant. But it set the order of
work: stop allocating, then stop copying, and only then tune.

## What a row no longer does

| step | before | now | |
| --- | --- | --- | --- |
| the log | 14 bytes through LZ4, undone by each replica | keys as stretches with one step; a double as a decimal or a float in 4 bytes and a bit | 2e945ab |
| finding its series | guess the next, else hash five codes | one lookup for each run of all tags but the last, then an index into a short list | c4fb00f |
| its digest, three times | 32 bytes laid out for XXH3 | four multiplications on its series' hash | c4fb00f |
| the buffer | 24 bytes, flushed every 9 s | under 9, flushed every 30 s, within 768 MiB a node | c4fb00f, 7493fe3 |
| flush and merge | a whole segment in fresh memory | 12 MB at a time: see [merging](merging.md) | b04b61c |
| binary `COPY` | every field parsed | the bytes that the row above had are compared and skipped; not timed | 4d2fe7a |

With 5% of readings missing, the guess at the next series should be right for about nine rows in ten. But a node sees each of
2.4 million series once a second, so the tenth row's hash table is never in the cache. A benchmark of one partition
cannot show that.

The digest is a permutation of 128 bits, so two rows that differ only in time or in one value cannot collide. We
counted the instructions of a vectorised one, from 32-bit multiplications. With AVX2 it came to about the same, and was
not built. Every file is still read back and summed before it is used.

## What it comes to

An hour of `shard` (416 million rows) into six nodes, then `CHECKPOINT`, so that all merging is counted. Side by side,
one run each. The CPU includes one query that counts and sums every row.

| | 8340a9a | 1a80197 |
| --- | --- | --- |
| CPU-seconds until the last write | 302 | 207 |
| and until merged | 335 | 281 |
| million rows per CPU-second | 1.24 | **1.48** |
| segments | 913 | 76 |
| fullest node, GiB | 1.50 | 1.38 |

That is less than we expected from the table above. Summaries came in meanwhile, and the profile is now flat: coding 7%,
the digest 6%, copying 6%, sorting 4%, surveying 3%, and the kernel 28%.
[ClickHouse](clickhouse-and-duckdb.md) takes 1.3 million on this machine, unreplicated, in another run.

The whole fleet, live, with no panels, for 50 s on one disk (87af11b):

```sh
scripts/bench.sh --profile wide --history 5s --panel-rate 0 --analyst-rate 0 --warmup 30s --duration 50s
```

It held 4.59 million rows a second in **3.7 cores** and 1.8 GiB a node. No merge falls due so soon; they would add about
0.9 cores. Writes waited 53 ms at the median and **132 ms at p99**, at a load average of 50 to
80. So neither three cores nor 100 ms was shown. Applying and peers' calls were 36% of the CPU, flushing 30%, the door
17% and the log 17%.

## The allocator

Fifteen minutes of `shard`, three clusters side by side, twice. The first had a profiler on it for part of the time.

| freed memory is kept for | CPU-seconds | fullest node, GiB |
| --- | --- | --- |
| **1 s**, mimalloc's default | 44.9, 42.9 | 1.09, 1.12 |
| 10 s, by `MIMALLOC_PURGE_DELAY=10000` | 38.9, 38.4 | 1.23, 1.22 |

So 10 s saves an eighth of a load. But with live writes and panels, side by side, it took 49.4 CPU-seconds against 50.6,
and 987 MiB against 803. The whole fleet has little memory to spare, so the default stays.

The log's files are not recycled, so each of its bytes goes to a fresh page too. raft-engine can recycle them, but then
keeps the room that a full disk needs back. We did not try it.

## A site that sends its history again

```sh
scripts/bench.sh --turbines 5000 --sites 50 --shards 8 --history 4m --panel-rate 60 --duration 15s --scenario backfill
```

We thought that quicker lookups would do, and indexed a write's old rows by counting instead of hashing. That halved their
cost in two layouts, and was far from enough. A replica applies one entry at a time, eight such writes
could be ahead of a live one, and every query of that partition waited for them.

| | panels' p99, steady → resending | live writes' p99 | rows resent a second |
| --- | --- | --- | --- |
| every replica looks them up as it applies (dc6745e) | 94 → 2,763 ms | 26 → 266 ms | 5.5M |
| **the leader looks them up beforehand** (87af11b) | 110 → 111 ms | 35 → 41 ms | 10.7M |

One run each, and the steady stage includes a cold start. If the partition holds every row already, the write is logged
with none. [`repeats.rs`](../crates/node/src/replica/deduplication.rs) says why that is safe. Two things that look like
improvements are not:

- **Dropping only the rows that are there.** A write of the same keys could land between the lookup and the entry, and
  leave half of each: a state that no order of the two would give.
- **Logging nothing.** The entry records the write's id. Without it, a delayed copy could undo a later correction.

Old rows that are really new, or changed, are still applied by everyone. Large writes now have an allowance of their own, so
about one is ahead of a live write, and not eight. That case was not measured.

## A second at a time

`shard` live is 73 writes a second of 1,600 rows each. It took 0.16 million rows per CPU-second, against ClickHouse's 0.8.
**That bar is still missed, by a factor of about three.** The changes below gained a sixth.

```sh
scripts/bench.sh --seed 14 --history 5s --scenario cost --panel-rate 20 --warmup 5s --duration 40s
```

All of this ran side by side on eight cores that others were using too, at load averages of 25 to 400. Times are too high,
and waits mean nothing. Threads' figures are from `/proc/PID/task`, over 30 s without panels, summed over six nodes.

| rows per CPU-second, live | 35fe557 | with the changes | and with cohorts' summaries (a923506) |
| --- | --- | --- | --- |
| the command above | 220,000 | **257,000** | 256,000 |
| `--seed 12 --history 1m` | 187,000 | **218,000** | 181,000 |
| the same again | 180,000 | | 177,000 |

In the last two rows a923506 was cheaper than 35fe557 with panels running (20.4 CPU-seconds against 22.1, and 21.0 against 24.1), and dearer
only in the stage that ends with a `CHECKPOINT`. We suspect that it merged the history once more there, and did not find out.

### Where it goes

| threads | CPU in ms a second: before | now | sleeps a second: before | now | idle now: CPU | sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| control | 227 | 101 | 1,695 | 834 | 38 | 400 |
| apply | with control | 64 | | 225 | 1 | 22 |
| the log's driver | 147 | 137 | 1,280 | 1,043 | 73 | 555 |
| its writer | 88 | 86 | 1,045 | 1,095 | 6 | 68 |
| its sender | 9 | 0 | 98 | 0 | | |
| intake | 100 | 85 | 506 | 164 | | |
| flushing, and the rest | 45 | 46 | | | | |
| all | 616 | **519** | 4,644 | **3,386** | 118 | 1,045 |

The idle figures are from another run. The bar allows 143 ms a second. **Heartbeats and pings take 118 of that, and the
three fsyncs of each write another 80**, before a row is touched. ClickHouse, embedded, has neither peers nor a door.

Net of idling and flushing, a write went from about 49 sleeps to 32, but only from 6.1 ms to 4.9. **We had guessed that the cost would fall with the sleeps.** But at this
rate all code runs cold, whichever thread it is on: intake lost two thirds of its sleeps and a seventh of its time. The profile (after the first
change) is flat: the kernel 47%, of which switching is 16 and loopback TCP 9; tokio 10%; the allocator 8%; and the store and the rows' coding 7%.

### What was built

| design | what it spares | |
| --- | --- | --- |
| A replica's task runs on a [crew](../crates/node/src/runtime/executor.rs), which the log's driver wakes directly. | Two of the three wake-ups of each apply, and applying no longer waits for the control thread. | 9e253d5 |
| The driver sends and reads small entries itself. | Three wake-ups a write. | the same |
| The leader asks [one follower](../crates/node/src/replica/quorum.rs) whether it is there, instead of placing a fence. | Four of six. | the same |
| One intake thread, and writes of up to 32,768 rows are encoded on it. | A second worker that was woken in vain. | the same |
| A node's leaders send their heartbeats on the same tick. | Little with two leaders a node: an idle driver's sleeps went from 592 to 555. | the same |
| A small upload is tried on the node's last snapshot. This was [taken back](bugs/writes/write-to-a-renamed-table.md). | The first of its two stamps. | a923506 |

The wake-ups in that column are counted from the code. The first five together took 613 ms a second to 543.

The last has a price. For 250 ms after a node is cut off, an upload can now end as unknown where the failure of its first stamp would have had it refused.
`INSERT` and `COPY` still take both stamps.

A tokio runtime could not stand in for the crew: with one worker a lookup on the disk holds up every replica, and with several each wake-up wakes two.
Nor could its blocking threads, since a new one inherits the priority of whoever woke the task, and that may be an analyst's scan.

### On the whole fleet's partitions

An eighth of `wide` (`--turbines 5000 --sites 50 --shards 8 --history 5s`, no panels) went from 808 ms a second to 712, and in a second run
from 718 to 647. The whole of it was not run. What is left, by `perf` on a923506:

| threads | share | the largest parts, as shares of all |
| --- | --- | --- |
| flush | 34% | the kernel 4.9, surveying 4.6, coding 4.1, reading back and digesting 4.0, sorting 2.3 |
| apply | 20% | the kernel 5.4, the digest 2.2, the allocator 2.1, decoding 1.7 |
| intake | 14% | the kernel 4.8, our coding of rows 1.7, the allocator 1.3, Arrow 1.1 |
| the log's driver and writer | 21% | the kernel 13 |
| control | 10% | the kernel 4.5 |

### Tried or weighed, and not kept

- **Keeping freed memory for longer** is worth as much as all of the above there. `MIMALLOC_PURGE_DELAY=10000` took 686 ms a second to 589 and halved the page
  faults, for a peak of 534 MiB against 466. On a quarter of `wide`, 5 s gave 1,152 against 1,261, for 734 MiB against 649. The default stays, since
  `wide` is at its limit of memory after a loss. An operator with room to spare should set it.
- **A cheaper fsync.** In a loop of 7 KB writes and `fdatasync`, each took 0.41 ms of CPU in a file with room set aside, as the log's are. In one that was
  filled with zeros beforehand it took 0.36 to 0.41, and with `O_DIRECT` 0.35 to 0.40. That is not worth writing every byte twice.
- **The commit index riding on the next append, followers that apply in batches, or fewer fsyncs by waiting for company.** A query waits until its replica has applied the last
  write that was stamped, and on `shard` the next is 170 ms away. Not built.
- **A third replica that syncs lazily**, and applies entries that are not on its disk yet. By the table that is at most a tenth, and the log's recovery rests on
  the opposite. Not built.
- **Not looking for a majority at all.** Two more wake-ups, but writes just after a loss would end as unknown.
- **The fixed costs of a flush**, and parsing the upload's schema. Neither shows among the larger parts of a profile.

## Twice the rate

```sh
scripts/bench.sh --profile wide --turbines 5000 --sites 50 --shards 8 --history 9m --panel-rate 0 --analyst-rate 0 --warmup 5s --duration 60s --scenario double
```

This eighth of the fleet took its 1.15 million rows a second in 1.3 cores, and none was refused. By thirds of the run, the backlog of merges was 50, 20 and 1 segments, and the
fullest node had 627, 335 and 429 MiB (957 at the peak). Merges were [paced](merging.md#spreading-them-out) throughout, by a build that rested even without queries. The
writes' p99 was 375 ms, and 479 in the steady stage before it, on cores that were overloaded by others. So 100 ms was not shown.
