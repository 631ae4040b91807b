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
with none. [`repeats.rs`](../crates/node/src/replica/repeats.rs) says why that is safe. Two things that look like
improvements are not:

- **Dropping only the rows that are there.** A write of the same keys could land between the lookup and the entry, and
  leave half of each: a state that no order of the two would give.
- **Logging nothing.** The entry records the write's id. Without it, a delayed copy could undo a later correction.

Old rows that are really new, or changed, are still applied by everyone. Large writes now have an allowance of their own, so
about one is ahead of a live write, and not eight. That case was not measured.
