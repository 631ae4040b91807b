# Keeping a client's SQL away from the node

## The problem

We had said that no statement can harm a node. A review tried 76 hostile statements. Two aborted the node, six took
over 6 GB with `query_memory` at 1 GiB, and eighteen ignored `statement_timeout`. Not all were malicious: an ordinary
join on `b.time <= a.time` ran 100 s past a time-out of 3 s, and thirty nested calls of `replace` froze a small node,
with its writes and `/health`, because planning time doubled with each call.

We had been answering such cases one at a time, with an estimate of a syntax tree's depth from its tokens, four limits
on the tree itself, and wrappers around nine functions whose results can grow. Each new case fell between those. The
causes lie in a parser, an optimiser and operators that we do not own, and that change with every release.

## Options

Only the last was built, so the first three are reasoned and not measured.

| way | a stack overflow | an allocation that fails | a loop that never yields | cost to a cached panel |
| --- | --- | --- | --- | --- |
| More limits and wrappers | only the known ones | only the known ones | only the known ones | none |
| An allocator that counts by query, and cooperative cancelling | aborts the node | Rust aborts when an allocator refuses, and an allocator must not unwind, so it can only set a flag | runs on | a counter on every allocation, and a tag on every task |
| Every query in a worker process | ends the worker | ends the worker | is killed | five round trips between processes, on a panel that costs about 1 ms |
| **Workers, with bounded plans staying in the node** | ends the worker | ends the worker | is killed | a few more allocations |

The allocator would have mended the six statements that took memory only if they came back to look at the flag. It does
nothing for the two aborts, or for a planner that is deep in a recursion. So a process it had to be.

Three smaller choices followed.

- **One statement to a worker.** A single worker for the whole node would be cheaper, but killing it would fail every
  other query in it. A worker is used again only if no task and no reservation is left a tenth of a second after its
  statement has ended. That one rule also stops a join that goes on after its query has failed or reached its `LIMIT`.
- **A watchdog that reads `/proc`, and not a kernel limit.** `RLIMIT_DATA` counts what is mapped, and mimalloc maps a
  gibibyte at a time, so it is only a backstop. A control group would be exact, but a node seldom has the right to make
  one. Reading resident memory every 10 ms overshoots by what a worker can touch in that time, and lets all workers share
  one limit. Since that thread can be late, a worker now [also looks for itself](bugs/memory/worker-outran-its-watchdog.md).
- **The node keeps routing and admission.** A worker with an engine of its own would have been less code. But then each
  would have learnt lateness and costs by itself, and the node would have had no one view of its queries.

## What may stay in the node

A node still evaluates expressions in two places: the fragments that replicas run, and cached panels. `bounded/` is the
one decision for both. It goes by types and not by names wherever it can, because any function from numbers and times to
a number or a time takes a fixed time, whoever adds it. Functions of text must be listed. The decision also adds up the
bytes that a fragment makes of a row, and the scan cuts its batches by that, so that long texts cannot make a step long.

A cached plan has to get into the node somehow. Shipping it as protobuf would have made every function and operator of
ours need a faithful encoding. Instead the worker *rehearses*: it builds the template, and if that took under 50 ms of
processor time and the result is bounded, the node builds the same template from the same text. Planning is
deterministic, and the node's thread has twice the stack.

## What it costs

These are processor times from `system.nodes`, of three clusters side by side on a machine that others were loading to twice
its cores, in builds at `opt-level = 1`. Each is one run, so only large ratios mean anything. "Before" is the main branch a few
minutes before df04234, and "after" is that commit.

    trefoil bench --seed 7 --turbines 100 --sites 12 --history 30m --panel-rate 300 --warmup 10s --duration 15s --scenario cost

| panels per CPU-second | 6e7019f | before | after |
| --- | --- | --- | --- |
| with ingest | 476 | 440 | 440 |
| with ingest stopped | 480 | 442 | 433 |

So a cached panel costs 0 to 2% more. The 8% between the first two columns came with other changes. The next section looks into it.

| milliseconds of processor time for one | before | after |
| --- | --- | --- |
| panel that is seen for the first time | 5.4 | 8.4 |
| `SELECT 1` | 0.4 | 2.2 |
| cached panel with `stddev`, which scans rows | 5.9 | 5.1 |
| cached panel with `lag` over its groups | 3.1 | 7.5 |
| analyst's window function over 1.9M rows | 2,530 | 2,810 |
| analyst's join of as many, on one node | 213 | 355 |
| the same join in stages | 279 | 572 |

The panel with `lag` is why common window functions over a few groups were then made bounded. It now needs no worker, and
was not timed again. A profile of `SELECT 1` showed no one cause: half is the worker's planning on a cold core, and the rest
is waking threads. The joins pay for copies. A node decodes each reply and encodes it again for its worker, and a stage's
rows pass through two nodes on their way between workers. Passing replies on undecoded is the thing to try next.

An idle node has no worker. One that is waiting for work holds 6 to 7 MiB of its own, or up to about 27 MiB after running
stages, and ends after 20 s.

## What all the changes since 6e7019f cost

Users and rights, workers, our own binder and scalar functions, and the cluster's time were together allowed to make a panel
5% dearer. We compared 6e7019f with 16d3b8f, both at `opt-level = 1`, on three nodes. The clusters ran one after the other, on a
shared machine whose load kept changing, so the same build's figures vary by a quarter from run to run. **We did not show
that the limit is met.** The nodes' own time rose by 4 to 5%, and the short benchmark's figures by 9 to 13%.

**No panel has left its fast path.** We sent all nine kinds, with both spellings of buckets, both kinds of window and both
protocols. Once warm, those that we looked up in `system.queries` were `cached` and read about as many blocks as before, and
the workers used no processor time. Nor did they for a prepared `INSERT`. `EXPLAIN ANALYZE` shows `Totals` with shortcuts for both
spellings. Under the benchmark itself, no panel among each node's last 1,000 queries had a new plan.

These are the means of four runs of each build, with `perf record -e cpu-clock` on the nodes for about seven seconds of the stage without ingest.

    trefoil bench --seed 7 --turbines 100 --sites 12 --history 30m --panel-rate 300 --warmup 8s --duration 10s --scenario cost

| | 6e7019f | 16d3b8f | dearer by |
| --- | --- | --- | --- |
| panels per CPU-second, with ingest | 361 | 331 | 9% |
| the same with ingest stopped | 365 | 322 | 13% |
| CPU-seconds of the nodes around the profile | 7.70 | 8.04 | 4.5% |
| CPU-seconds of their workers meanwhile | | 0.29 | 3.8% more |
| samples in the nodes | 17,354 | 18,013 | 3.8% |
| of those, in the gateway, the query crate and scalar functions | 1,428 | 1,729 | 1.7% of the whole |
| in the kernel | 3,818 | 4,183 | 2.1% of the whole |
| in the store | 1,637 | 1,523 | |

**The workers' part is a cost of starting, which a short run counts.** With empty plan caches, the first five seconds of panels
started 47 workers, which used 2.7 CPU-seconds. They ended 20 s later, which took another 0.4, and that falls in the stage without
ingest. In a run with `--warmup 45s`, workers took about 0.4% of the cluster's time after that, which we put down to the driver's
queries of `system.nodes` and `system.replicas`. So use a warm-up of at least 30 s. This does not explain the stage with ingest.

**The nodes' part has no one cause.** No function of ours grew by more than 0.5% of the whole. The largest are the futures that
supervise and cancel a statement, PostgreSQL's reading and writing of times (0.5% together), and the search of each text for
`current_setting` and `set_config` (0.2%). The kernel's part was not traced: there are no more context switches for a panel than before, and
an idle cluster uses about as much as it did (64 ms a second against 62). We changed no code, since no single gain could have been measured here.

The next table has milliseconds of processor time for one query, each the median of five rounds in a single run. The panels'
figures are mostly noise: the two spellings of `site_sensor` run much the same plan, and differ by a factor of two.

| query | 6e7019f | 16d3b8f | of that, in workers |
| --- | --- | --- | --- |
| `site_sensor`, by `date_bin` and by `floor` | 2.1, 2.2 | 2.7, 1.3 | 0 |
| `turbine`, likewise | 3.2, 3.2 | 3.4, 2.1 | 0 |
| `fleet_sensor`, likewise | 4.7, 4.9 | 3.4, 3.6 | 0 |
| `latest` | 2.1 | 2.3 | 0 |
| `site_overview` | 3.4 | 3.4 | 0 |
| `region_model` | 3.9 | 4.2 | 0 |
| `top_ten` | 4.0 | 2.8 | 0 |
| `reporting` | 3.3 | 3.8 | 0 |
| `drop_down` | 1.1 | 1.6 | 0 |
| prepared `INSERT` of one row | 4.8 | 4.2 | 0 |
| analyst's `power_curve` | 19 | 24 | 10 |
| `threshold` | 27 | 29 | 8 |
| `correlation` | 22 | 28 | 12 |
| `steps` | 27 | 46 | 24 |
| `percentiles` | 17 | 20 | 7 |
| `export` | 7.0 | 8.3 | 0 |

An earlier run of 6e7019f gave 36 for `steps`, and was within 7% for the other analysts' queries. All of those but `export` now run in a
worker, and so pay for the copies that were described above. A longer comparison of release builds on a quiet machine is still needed.

## What went wrong on the way

- **A worker deadlocked when it spilled.** It borrows memory from the node by a blocking call, made from inside a task.
  A task that has used up its cooperative budget has its socket writes put off until it yields, which a blocked task never
  does. `tests/memory/test_memory.py` caught it. We first suspected HTTP/2's flow control, and a debugger showed otherwise.
- **No worker was used twice after running stages**, which made a small query in stages cost 173 ms of processor time
  instead of 38. The library's cache of finished tasks kept a channel alive, and so the worker never looked idle.
- **A flood of new analysts' queries shut out a panel.** They used to be recognised within microseconds, and now held
  their places among the panels until a worker had planned them. A query of an unknown form now leaves that queue while
  it is planned, and the pool of workers limits it instead.
- **The boundary was not the whole of it.** Trying to get round it, we found that `INSERT ... VALUES` copied one
  expression's result into each of its rows inside the node: 5,000 rows of `repeat('x', 1000000)` took over 1.2 GB before
  the test killed the node. What a worker hands back, and what the node makes of that, now have bounds of their own.
- **A `CUBE` of six keys took a node to 2.2 GB**, since its 64 sets were grouped on the replicas. Only 8 are now, and that was
  not measured again.
- **The limit on an expression's depth was raised to 1,000, and put back to 200.** Nothing is harmed at 990, but planning a
  sum that long took over a minute, and an error is kinder. The other limits on a query's shape are gone.
- **An idle worker was killed by the kernel** when another program filled the machine, as intended, but the next statement
  was then given to it. The pool now checks.

## Clients that have gone

A node that had been frozen for 30 s ran an `INSERT` whose client had long since hung up, and so undid a later correction.
Only queries watched for the end of their connection. Now every statement does, and looks before it begins. Reading ahead
was not enough for that, since the end may lie behind more than the node is willing to buffer, so it also asks the kernel.
A write that has already been sent to its leader still goes on.

## The fuzzer

    cargo xtask hostile --statements 2000

It nests and repeats well-typed constructs, and then mutates the tokens of those. It sends each statement by one of eleven
ways, and watches the nodes from outside while a bystander writes and reads through the same node.

| build | statements | harm | most growth of a node | most work after a stop |
| --- | --- | --- | --- | --- |
| 6e7019f, seeds from 0 and from 100 | stopped at the first harm | in both runs, within 30 statements | | |
| df04234 as it was just before it landed, seeds 1000 to 2199 | 1,200 | none | 645 MiB, with a limit of 576 | 2.0 CPU-seconds in the whole cluster |

Of those 1,200, 439 were answered, 163 stopped, and 32 refused for their memory. The rest were refused otherwise, most as
too deep or as wrong. That is a short run, and the functions have been rewritten since.

## What is left

- A filter or an aggregate that is not bounded makes the replicas send all the rows that it would have reduced.
- A conjunction was pushed down whole or not at all, and a cached panel with a join ran in a worker each time. Both
  were [mended later](generic-plans.md).
- The node turns an answer into text by itself. It gets the answer in pieces of a mebibyte, but one row may have 64 MiB.
- Without `/proc`, as on macOS, workers are still killed on a cancel and still contain a crash, but only the memory pool
  limits their memory.
