# The leaf of a query plan

## The problem

Most panels read a few dozen blocks and return a few dozen rows, and must do so while a node is lost.
Analysts' queries shuffle millions of rows. datafusion-distributed does the second, but does not retry, and
ships a plan to every task. So we have a leaf of our own (`query/src/leaf`), and its stages above that only
when a plan is large.

All figures are from six nodes on one 32-core machine that others were loading (load average 50 to 130), so
they are high and noisy. CPU is that of the nodes' query threads.

```sh
trefoil up --nodes 6 --dir /tmp/t --base-port 5432 &
trefoil bench --seed 1 --turbines 200 --history 1h --panel-rate 100 --duration 15s   # 83M rows
pgbench -n -f panel.sql -c 4 -t 100 postgres://trefoil@127.0.0.1:5432/trefoil        # panels: docs/benchmark.md
```

## Decisions

**Failing over without counting twice.** Only the last of these was built.

| option | why not |
| --- | --- |
| a request for each partition | Twelve to sixty-four requests, fragments and partial aggregates for one panel. |
| resume at a row number | The next replica has the rows in another order. |
| spool every reply until it ends | An export would wait for, and need room for, all of itself. |
| **a request for each node, held back up to 8 MiB** | A longer reply that breaks off restarts the query, or fails it if the client has rows. |

A failure names the replicas at fault. Otherwise three nodes with one bad replica each would fail a query
for which every partition has two good ones.

**What is sent** is DataFusion's own physical operators, as protobuf, so a replica plans nothing. Encoding
is 1% of the smallest panel's CPU and decoding 2%. The local node decodes too: a top-k keeps its threshold
in its operator, so an operator cannot be run twice.

**Every predicate is claimed as exact.** DataFusion asks a table which predicates it can apply, and then
goes on rewriting them. So the table takes all, splits them when the plan is final, and checks the rest itself.

**Time inside an expression** is bounded by bisection, running the expression itself, once its form shows
that it rises. The alternative was an inverse for each function, each with its own rounding to get wrong.

**Three sizes of plan**, by the rows expected out of the leaves. Wall time in ms, two runs each, with
`SET trefoil.distribute`, in two sittings where there are two figures:

| query | on the gateway | in stages |
| --- | --- | --- |
| join of two sensors, 0.7M rows a side | 94, 84; 118, 249 | 107, 101; 207, 268 |
| join of one sensor to those `LIKE 'wind_speed_0%'` | 189, 165; 633, 389 | 182, 238; 524, 583 |
| `lag` over those sensors | 389, 452; 915, 1100 | 371, 291; 670, 692 |
| `lag` over 38M rows | 5328, 6474 | 6076, 4807 |
| 38M groups | 10852, 8371 | 8940, 8694 |

On one host stages bring no new cores, so this only shows that they cost little from a few million rows
on. The threshold of 4M rows is a guess until it is measured on separate machines.

## Where a small panel's time goes

For a panel that reads two blocks, `perf` over all threads gave: SQL to a logical plan 8%, analysing 3%,
optimising 9%, physical planning 8%, reading the blocks 2%, and system calls 35%, mostly waking threads and
loopback TCP. No function of ours stands out. Session states are built once for each time zone, not for each
query. One pass of the optimiser instead of up to three, for a plain `SELECT` (10185a1), gave, in ms of CPU:

| panel | up to three passes | one pass |
| --- | --- | --- |
| two blocks, one partition | 2.96, 3.23, 3.66 | 2.83, 2.59, 2.73 |
| top ten, twelve partitions | 14.1, 14.9, 16.3 | 13.3, 13.1, 13.9 |
| a turbine, twelve partitions | 8.0, 8.3, 9.1 | 8.2, 8.0, 9.9 |

We hoped for one to two milliseconds and have nearly three, on this loaded machine. [A plan cache](plan-cache.md) came next.

| panel, at 4806c0a | blocks | ms of CPU |
| --- | --- | --- |
| `SELECT 1` | 0 | 0.2 |
| site and sensor | 17 | 4.6 |
| turbine, no site named | 20 | 7.0 |
| latest | 35 | 5.4 |
| site overview | 19 | 5.1 |
| region and model | 51 | 10.2 |
| top ten | 91 | 13.6 |
| fleet and sensor | 261 | 29.0 |
| reporting | 43 | 9.0 |
| drop-down | 916 | 37.1 |

## What was wrong in 4dc552d

The tests (`query/tests/engine`) and a few minutes with psql found these. They are fixed in 6806fe6 and 10185a1.

- **The 8 MiB was no bound.** Arrow's size of a slice leaves out the text behind string views. A test that
  expected a long broken reply to fail saw it succeed.
- **A sort could not spill.** DataFusion's fair pool let it take all the memory, and then had none for the
  merge that spilling needs. Our pool makes it spill well before that.
- **A scalar subquery with many rows gave many rows.** We had turned off DataFusion's operator for these,
  which passes the value through shared memory, and its fallback is a join. That did not prune either. Now
  such a subquery runs first and becomes a literal.
- **`ROLLUP` lost its total** when no partition matched: the partial aggregate makes that row, and none ran.
- **Thirty CTEs hung a thread**, each using the one before twice. Counting the plan's nodes came too late,
  since planning did not return. The count is now made on the syntax tree.
- **Queries 190 levels deep overflowed** a 2 MiB stack in a debug build, and fit in 4. Query threads have 16.

## Losing a node

Six clients ran one twelve-partition count that checked its own answer, two of them with
`trefoil.distribute = on`. One node was frozen for 7 s, and later another was killed. None of 6,555 queries
failed or was wrong. The longest waits were 1.09 s at the freeze and 0.84 s at the kill. Nothing was being
written, and we did not separate the wait for elections from the leaf's own.
