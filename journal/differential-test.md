# The differential test

## The problem

The dialect had tests of its own, on shuffled copies of one table, and they passed. But a query also goes
through pruning, fragments on replicas, stages, and some forty rules of DataFusion's optimisers. Whoever
writes the examples thinks of the same cases as whoever wrote the code. So the queries had to be random,
on real processes, and judged by something that shares no code with Trefoil.

    cargo xtask test test_differential.py         # 2,400 queries, with fixed seeds
    cargo xtask differential --queries 100000     # new seeds
    cargo xtask differential --seed 951623947     # that seed's 200 queries again

## How it is built, and why

**One query, two texts.** A query is generated once, with the parts that differ marked. DuckDB's text spells
out the tie-breaking that [docs/sql.md](../docs/sql.md) promises, so the document is what is tested.

**Exact arithmetic inside DuckDB.** A tolerance would pass the very rounding that is being looked for. So
for `sum(x)` DuckDB is asked for `list(x)`, and a function in Python's integers does the rest. That composes:
an exact sum can be a sort key, a `HAVING` or the input of a window.

**No query may fail.** The generator avoids overflow and division by zero, and any error on either side is a
finding. An error that both sides give can therefore never count as agreement.

**Small blocks instead of large tables.** Nodes got the settings `block_rows` and `buffer`. The three nodes
have 1, 3 and 8 threads and blocks of 24, 100 and 4,096 rows, so a thousand rows make dozens of blocks, and
segments that are flushed and merged at different points. One table in forty has 20,000 rows.

**Few empty answers.** At first 40% of the answers had no rows. Now the oracle is asked first, and most queries
that find nothing are drawn again, which leaves 11%.

Each query is answered four times: by each layout, and by `round_robin`. Each answer comes through a random
node, one in ten is forced into stages, and three in ten queries read an older snapshot. The four must be the
same bits. Against DuckDB, the two zeros count as one and so do all NaNs, since it does not keep them apart.
About 53% of the queries are checked by DuckDB with exact arithmetic, 42% by DuckDB alone, and 5% only between
replicas: estimates, and a few shapes with several right answers.

## What it found

None of these was in the store, the log or the exact arithmetic. Most are in DataFusion 55's reasoning about
plans. The examples in `tests/sql`, `test_pruning.py` and `test_memory.py` keep each from coming back.

Wrong answers:

| query | what happened | remedy |
| --- | --- | --- |
| `'a' = x AND x = 'a'` | no rows: the two were taken for a contradiction. The first remedy forgot `NOT ('a' <> x)` | constants go on the right |
| `x NOT IN (1, NULL) AND x IN (2, 3)`, and two lists when `x` is null | lists were combined as sets, forgetting nulls | `rewrite/lists.rs` |
| `ORDER BY` after a `ROLLUP` of two equal columns | **two layouts gave two answers**: a tie-breaking key was dropped as redundant | the plan forgets what it knows of order (`plan/relay.rs`) |
| `last_value` of a one-row subquery, after a `FULL JOIN` | **two answers**: the column was still taken for a constant | the same |
| `bit_xor(DISTINCT x)` with `GROUP BY` | the `DISTINCT` was ignored, or the query failed | refused |
| an aggregate of an aggregate of no rows | the inner one's result was given for the outer, or the query failed | that rule is off |
| `extract(year from t)` against a small number, and `extract(epoch from t)`, on `generate_series` | rows were lost; the last digit was off. Its times were in nanoseconds | they are in microseconds |
| `HAVING count(*) NOT IN (9, NULL)` with `ROLLUP` | the null was applied below the aggregate, and the grand total escaped it | conditions stay above such aggregates |
| `ORDER BY ... LIMIT 1` on groups that were in order already | the sort was dropped, and its limit with it | forgetting, below such a sort |
| `ROLLUP` when no partition is read | no grand total | had just been mended |

Queries that failed:

| query | what happened | remedy |
| --- | --- | --- |
| `EXISTS (SELECT 1 FROM t WHERE ...)` | Arrow's decoder does not finish a batch without columns | it is shown one more byte |
| 1% of all queries, each with a window | DataFusion could not prove the order that it had just sorted into | plain columns as keys, and forgetting |
| the same window call twice; windows on windows | a call was moved out of its window | no common subexpressions in such plans |
| `first_value(x ORDER BY coalesce(x, x))` | a panic, once two keys had become the same | repeated keys are dropped |
| `FILTER (WHERE b IS NOT TRUE)` used twice | two planners disagreed on whether it can be null | that check is off |
| `string_agg(DISTINCT x, ',' ORDER BY x)` | refused, because of a cast that we had added | the cast is seen through |
| `time > '2024-03-31 03:30'` (from writing the examples) | a time without seconds could be inserted, but not compared | the same parser for both |

Pruning, by `EXPLAIN ANALYZE` of 38 spellings of two conditions:

| condition | blocks | remedy |
| --- | --- | --- |
| `date_bin`, `time_bucket` or `date_trunc`, with `TimeZone` set to Berlin | all 56 instead of 3: a day of slack, in case the clocks changed | slack only near a change |
| `date_bin(...) IN (...)` | all 56 | the least and greatest of the list prune |

Memory, on nodes that were allowed 32 MiB for queries:

| query | the node's peak | remedy |
| --- | --- | --- |
| `repeat('x', 1500000000)` | 13 GB | such functions are bounded |
| `unnest(range(200000000))` | 6.5 GB, and it outlasted its timeout | the same |
| `array_agg(x) OVER ()` on 16,000 rows | 4 GB | at most 1,000 values for a row |
| `sum(x) OVER ()` | its whole input was held, uncounted | memory is reserved as rows go by |
| a sort that spills, with 96 MiB | failed in one run of four, as one lane's merge left another no memory | merges read fewer runs at once. It failed once more, much later, and not again in 73 tries. By arithmetic, a lane that held half of the pool had no room to order it beside the other's merge. So lanes now spill at three eighths, and merges share a quarter |

Forgetting has a price, which has not been measured: an `ORDER BY` after a window always sorts, and so does a second window.

Wrong guesses: most of the first two dozen "wrong answers" were the oracle's. DuckDB shows a group of zeros as
whichever came first, which then broke ties differently. And identical rows under two windows have several
right answers. Giving windows plain columns as keys was expected to cure their failures, and cured about two thirds.

## That it can fail

Each of these was planted in a scratch build, and tried on the fixed seeds.

| planted | queries | findings |
| --- | --- | --- |
| DataFusion's own `sum` is registered instead of ours | 400 | 6 wrong answers, 2 that differed between layouts, 2 errors |
| a block is skipped if its last time is the first that is wanted (`Bounds::admit`) | 2,400 | over 200, on 10 of the 12 seeds |
| a window is skipped if its first time is the last that is wanted | 2,400 | 5, on 4 seeds |
| a bucket's upper bound is a microsecond short (`monotone.rs`) | 2,400 | 10, on 4 seeds |

The last two are wrong on every replica alike, so only the oracle can see them.

## Long runs

A query costs about 0.11 CPU-seconds, most of it in the nodes. The machine was shared, with a load of 100 to 350.

| code | first seed | queries | findings |
| --- | --- | --- | --- |
| before any remedy | 20 | 2,400 | 64 |
| after the first remedies | 100 | 9,600 | 2, both the panic |
| after the second | 951623817 | 44,800 | 10, from five causes |
| after the third | 277707095 | 100,000 | 2: the `HAVING`, and a `LIMIT` that was lost (seed 277707541) |
| ef99a85, after the fourth, with assertions on | 222298565 | 100,000 | none |

The last run took 700 s. Its 400,000 answers had no difference between replicas, and 95,068 of its queries had an oracle:
53,626 DuckDB and exact arithmetic, and 41,442 DuckDB alone. Each longer run before it found rarer bugs, so a still longer
one may find more.

## Long runs beside PostgreSQL

These had new seeds, on three cores of a host with a load of 90 to 240. They fall short of the 100,000 queries and 10,000 `DELETE`s on one commit that were wanted.

| code | options | first seed | statements | findings |
| --- | --- | --- | --- | --- |
| 84baa26 | `--only-rules` | 412579520 | 18,400, about a tenth of them `DELETE`s | none |
| a draft of the [guards for `AND` and `OR`](bugs/queries/case-around-a-correlated-subquery.md) | `--only-structures` | 56388348 | 16,000 | none |
| the same | `--only-deletes` | 744639462 | 4,800 | none |
| e0d93a9 with those guards, and the third fixes to [names](bugs/queries/casts-to-char-and-name.md) | `--only-deletes` | 587172468 | 10,000, of which 1,436 were refused | none |
| the same | none | 950384706 | 48,736 | one, which was not silent |

That one, in seed 950384709, is `(date + NULL) + interval / x` with a zero in `x`. PostgreSQL sees that the sum is null and never divides, and Trefoil fails with `22012`.
[docs/sql.md](../docs/sql.md#one-answer) leaves that free, as an error in an operand whose value is not used.

A further 2,400 queries were drawn once for the guards, with nested `AND`, `OR` and `CASE` around subqueries that divide. None was wrong. Of the last 1,235 that PostgreSQL answered, 8 failed, against 93 before.
One of those had an `EXISTS` after another subquery's test, which is now guarded too. In the others PostgreSQL had applied a later condition, or another table's, first.

On d321756, `--only-deletes` ran 10,000 `DELETE`s from seed 898967405 with no finding. 8,504 removed the same rows as PostgreSQL, and the others were refused.
Those `DELETE`s [hardly found the bugs of 860ddf4](finding-the-bugs-again.md), so each trial now has short ones too.
A run of 103,564 queries from seed 694962256 on that commit found no silent difference, and five in errors. Three are `make_timestamptz` with both a wrong field and an unknown zone, where Trefoil
reported the zone first. That is mended (`test_make_timestamptz_reports_a_wrong_field_before_a_wrong_zone`). One is the logarithm of zero in an operand that PostgreSQL folds away (seed 694962266). One is `$1 * 1024.125` with `1e308`, which gets `22003` where a refusal is `0A000` (seed 694962261).
Those two are open, with tests in `tests/queries/test_correlated_subqueries.py`, and no fix was built. The first is an error in an operand whose value is not used, which docs/sql.md leaves free. For the second, a run would have to tell an untyped parameter from one that was declared as a double, and it is given only their values.
