# Planning a panel once

Cutting out the `WHERE` clause, which this entry chose, has since been replaced by [generic plans](generic-plans.md).

**Problem.** Once the store answers a panel from [summaries and cached tiles](shortcuts.md), what is left is
mostly getting there: parsing, some thirty rules of the optimiser, a physical plan, and a fragment sent as
protobuf. A query was even planned twice, once to learn that it needed a snapshot. Dashboards send plain text
whose literals change at every refresh, and a plan for the wrong literals is a wrong answer.

All figures are from a machine that others were loading to three times its cores, with the data in memory.
Only their ratios mean much.

## What may vary

Only the last of these was built.

| way | against it |
| --- | --- |
| Key by the whole text | A window of literal times never comes again. |
| Make every literal a parameter, and keep the plan from before the optimiser | The optimiser and the physical planner still run. And `GROUP BY 1`, `LIMIT 10` and `/ 60` are not values that can be swapped. |
| Optimise with real literals, and patch them in the plan | The optimiser folds, merges and drops predicates by their values. Showing that it has not would take a proof about each of its rules. |
| **Cut the `WHERE` clause out of the text, and plan the rest** | It needs a small grammar of its own, whose meaning must be the planner's. |

A plan that has never seen the literals cannot depend on them. What remains to be shown is small:

- **That the clause was a filter on the table's own rows.** The tokens cannot say: `readings` may be a CTE.
  So a marker takes the clause's place, and the ordinary planner has to put it directly above the only scan.
- **That it means the same.** A column is compared only with a constant of its own type, so there is no
  coercion to imitate, and the result goes through the function that makes every other filter. If that leaves
  a residual, the query is planned in full. Whether `user` or `true` can name a column is asked of the parser.
- **That nothing else was folded in.** `now()` in a select list becomes a parameter. Any other reading of the
  clock, and any subquery that would be run first, makes the query unfit.

A gain that was not looked for: `sensor = 'a'` and `sensor IN ('a', 'b') AND site = 'c'` share one plan.

A template is built the second time that its text is seen, so a query that never comes again pays only for
being cut. The key is that text, the time zone, and any parameters outside the clause. The table's definition
is compared at each run. No other setting reaches the logical plan.

## Above the groups

DataFusion's physical plans hold their leaves, and some of its operators cannot run twice. But what a panel
does to its groups is projections, a filter, a sort and a limit, on one small batch. Those are kept as a list of
DataFusion's own expressions and applied with Arrow's kernels (`template/tail.rs`). Any other plan is kept
optimised, and gets a new physical plan at each run, since that depends on how many rows there are.
[Later](cost-of-a-panel.md), regrouping became such a step too.

## What it is worth

    scripts/bench.sh --seed 7 --turbines 100 --sites 12 --history 1h --panel-rate 600 --warmup 12s \
        --duration 15s --scenario cost --versus trefoil.plan_cache=off

| one run, six nodes, ingest stopped | panels per CPU-second | CPU for a panel |
| --- | --- | --- |
| `trefoil.plan_cache = off` | 184 | 5.4 ms |
| on | 449 | 2.2 ms |

In a profile of the same traffic, with ingest (`perf record --call-graph dwarf`, each sample given to the
innermost of our crates), this crate had 0.39 of 2.6 ms. Of that, cutting the text took about 15 µs, binding the
clause 35 µs, and the steps above the groups 42 µs. The store had 0.83 ms on the query threads, and most of the
rest was sockets and waking threads. The aim was 0.5 ms in all, and on this machine it was not seen.

## Drivers that parse every time

pgx and JDBC can send `Parse`, `Bind` and `Execute` for each refresh, so a statement's types are cached too.
The first key was the whole text. But such drivers bind the times and write the site as a literal, which
makes thousands of texts. The key is now the template's text, and the clause with its literals emptied.

`Parse` needs a stamp, to know that the table is still as it was. Using the node's own copy of the catalog
would have been free, and wrong for a moment after a table is defined anew through another node. Instead,
`Execute` uses the stamp of its `Parse` if it had arrived before that stamp was asked for, and the connection
has not written since. Such a stamp is above every write that its client can have heard of.

## Finding the store's aggregates

`plan/native` hands the store an aggregate whose keys are tags and a grid of time. The store may find that there
are too many groups, which the planner cannot know. So totals are fetched before the plan above them starts:
no row has left by then, and the query can be planned again without the store.

The store keeps the *greatest* value at the last time, and `DISTINCT ON` breaks that tie the other way. There
is no second kind of measure for it. Within a series there are no ties, so the store gives the latest row of
each series, and the query's own aggregate or window runs on those.

**A mistake.** To see through subqueries, the planner writes an aggregate's arguments in terms of the scan.
Twenty-four subqueries of `s || s` made that an expression with 2^24 leaves, and a node took 6.8 GB.
`tests/memory/test_memory.py` caught it. It now gives up after a few dozen steps.

## That the tests can fail

The differential test asked each query at one snapshot, of series too sparse to have summaries. It now also
refreshes eight panels twelve times over dense series, between late rows, corrections and merges, and now and
then at an older snapshot (`tests/differential/panels.py`). Each of these was planted in a scratch build and
tried on its four fixed seeds, with `pytest tests/queries/test_differential.py -k panels`:

| planted | seeds that failed |
| --- | --- |
| a cached tile is used though a write has touched it | 4 |
| a tile that was cached at a later stamp is used unchecked at an earlier one | 2 |
| summaries add nothing | 2 |
| a segment's summaries are used at a stamp before its last write | 2 |
| a cached plan rounds `now()` down to the second | 2 |
| a cached plan does not sort | 2 |

Then it was run on new seeds, with `cargo xtask differential`. About half of the panels read fewer blocks by
shortcuts than without, and 98% had a cached plan.

| first seed | queries | of them panels | findings |
| --- | --- | --- | --- |
| 216857072 | 18,056 | 5,856 | none |
| 931451178, with `--only-panels` | 15,072 | 15,072 | none |
| 62425256, on 84efc50 | 12,136 | 3,936 | none |

The panels' tables lie in the past and span hours at most. Tiles that reach the present are left to the store's own
test and to the benchmark's checker.
