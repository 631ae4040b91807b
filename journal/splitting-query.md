# Splitting `query`, and what made it slow to build

## The problem

At 9b22ba1, `query` had 50,000 lines, and 26 of its modules formed one circle of imports. `node` depended on it, so an
edit anywhere in SQL rebuilt `query`, `node` and `gateway`, and no test of `node` could be built without DataFusion. A cold
build with the `checked` profile took 14 minutes. Its slowest units were `node` (221 s, and 332 s with its tests), `query`
(203 s) and `gateway` (152 s). Much of that was type checking, which runs on one core.

## What each change gained

CPU-seconds of rustc for each crate, under `CARGO_INCREMENTAL=0 cargo check`. One run each, on a machine that was
busy with other builds, which is why these are not wall times.

| | `query`, or its parts | `node` | `gateway` | all three | longest chain |
| --- | --- | --- | --- | --- | --- |
| 9b22ba1 | 59.0 | 90.9 | 80.2 | 230 | 150 |
| futures boxed by hand | 13.4 | 11.8 | 3.8 | 29 | 25 |
| and split, with the features that were added meanwhile | 17.1 | 13.8 | 4.4 | 35 | 21 |

The parts are `cluster` 0.7, `sql` 1.2, `dialect` 2.2, `scan` 3.2, `plan` 2.7, `query` 5.3 and `session` 1.7. None has
over 11,000 lines.

**Nearly all of the gain in type checking came from removing `#[async_trait]`.** The macro gives each method lifetime bounds, under
which rustc proves `Send` afresh, through `Engine` and into every type of the SQL parser. `fn f(&self) -> BoxFuture<'_, T>` has no
bounds. Where the trait is a library's (`FlightService`, `TableProvider`), the expanded signature is written out, and calls such a
function. The macro stays in `stages/channel.rs`, whose futures hold no engine.

**The split saves no work in a cold build.** It decides what an edit rebuilds. One in SQL no longer touches `node`, the tests of
`node` need no DataFusion, and those of `scan` need no planner. From a one-line edit to the crate's own test program took 3.4 CPU-seconds in
`scan` and 1.8 in `store`, built incrementally at `opt-level = 1`. With a load of over 200 on 32 cores, that was 54 s and 14 s of waiting.

## What is left is code generation

With the futures boxed, and before the split, `-Z time-passes` gave an optimised `query` 6 s of type checking, 6 s of borrow checking and
20 s to collect generic instances and write its metadata. All the rest was generating code. `-Z dump-mono-stats` shows what is generated:

| crate | estimated size | largest shares |
| --- | --- | --- |
| `node` | 2.1 M | Tokio's tasks 14%, B-trees 12%, serde 7% |
| `query` | 1.6 M | B-trees 7%, and no other of the seven groups that were counted over 6% |
| `plan` | 1.5 M | the parser's syntax trees, and guards against deep recursion, 35% |

Only `plan` had one cause. Each type of visitor gets its own copy of the walk over all of SQL's syntax, and it had five. Three
were searches, which now share one (`bind/search.rs`). That took `plan` from 1.51 M to 1.32 M.
In `node` and `query` no single function is over 3%, so they were left alone.

## Circles

Counted among the modules of each folder, without tests, with re-exports followed to their definitions.

| where | before | after | what moved |
| --- | --- | --- | --- |
| top of `query` | 26 | 3 | the `Host` trait away from its implementation; the stages' transport below their relay; the monitor takes the cluster, not the engine |
| top of `node` | 23 | 3 | the rebalancer out of `catalog`, to above the replicas; calls to the side that makes them; the suspension's file out of `recovery` |
| `leaf/`, now `scan/{route,serve}` | 17 | 5 and 4 | the messages into a file of their own; `Route` away from `Dispatcher` |
| `operators/` | 10 | none | `StandIn` out of `mod.rs` |
| `dialect/rewrite/` | 11 | 2 | four helpers out of `mod.rs` |
| `template/` | 7 | 2 | one constant |
| `monitor/` | 7 | 3 | its requests to `cluster` |

In SQL, four of over five modules are left: `plan/bind` (13), `session` (7), `dialect/typing` (6) and `plan/aggregate_pushdown` (6). Each is
one type whose methods lie in several files. The binder's also recurse as SQL's grammar does, so moving definitions cannot untie them.
The top of `scan` has a circle of five, because `stand_in::execute` names the leaves that can give coded batches.

`node/replica` keeps one of 24, since `Replica` and `LocalReplicas` hold the state of every task that also uses them. Only giving those
tasks types of their own would untie it. `node/catalog` and `node/recovery` have six each. Folders did not help `store`: it has 13 at its
top, where it had 12, and 12 in `aggregate/`.

## What the plan had missed

- The dialect's tests run their plans with `scan`'s operators, so all of them live in `scan/src/tests`.
- `query` depends on `session` for one test, of what a client is told after a recovery.
- Out of `store`, the kernels' small functions would no longer be inlined, since there is no link-time optimisation. Those that are
  called for each value or run are marked `#[inline]`. Their speed was not measured again.
- `fs2` called `posix_fallocate`, which the C library emulates on a file system without `fallocate`. `rustix` makes only the system call,
  so there the log would have lost its ballast unnoticed. It writes zeros instead.
