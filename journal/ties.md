# Ties

## The problem

Wherever SQL lets rows tie, an engine takes the one that came first. With three sort orders and many
threads, that would make the top ten turbines depend on which replica was asked.

## Options

Only the last was built; the others fail for reasons that no measurement would change.

| ties go by | why not |
| --- | --- |
| the primary key, carried along with each row | Groups, joins and unions have no such key, and it would ship six columns that nobody asked for. |
| a hash of the row | One key instead of several, but nobody could predict an answer, or check it against another engine. |
| the other columns, added to the physical plan | There, the order of columns follows from join order, and so from statistics, which change with merging. |
| **the other columns, added before the optimiser runs** | The keys follow from the query's text alone, and the plan has only standard nodes. |

Two things keep it cheap. A sort that has all the keys of its `GROUP BY` gets no more, which covers most
panels. And a window breaks ties only by the columns that its `SELECT` uses: rows that differ in no other
way are interchangeable.

## What it costs

    cargo run --release -p trefoil-dialect --example dialect

16.8M rows in memory, one thread, best of nine, in turns with plain DataFusion 55, at 825004e. Milliseconds
are from the last run; ratios are from two, on a shared machine with a load between 70 and 170.

| query | DataFusion | Trefoil | ratio |
| --- | --- | --- | --- |
| top ten turbines by `avg` (the exact mean included) | 185 | 239 | 1.29, 1.18 |
| latest row of each turbine, by `DISTINCT ON` | 663 | 418 | 0.63, 0.53 |
| `lag` over 1.2M rows | 443 | 555 | 1.25, 1.14 |
| `WHERE value > ...`, with NaNs made equal | 40 | 52 | 1.30, 1.24 |
| sort 1.2M rows by time, in ties of 100 | 156 | 378 | 2.4, 2.4 |
| top ten rows by value | 50 | 195 | 3.9, 3.7 |
| `LIMIT 10` with no order | 0.7 | 88 | **118, 100** |

Making the logical plan of a panel took as long as before, to within the noise (about 1 ms); that of a
window query took up to 0.35 ms longer.

The last row is the real price, and grows with the table: any ten rows could stop at once, but the least
ten need all the rows. When time is the first key, the scan is now cut short: see
[first-and-last-rows.md](first-and-last-rows.md).

## What more keys do not solve

- **`RANGE` frames.** More keys change which rows are peers, and so change the frame. For `last_value` and
  its kind, rows are numbered in the total order, and the call becomes `last(value, number)` over the frame
  as it was written.
- **Floats.** DataFusion takes NaNs with different bits for different values, and puts those with the sign
  bit set, which is what 0/0 gives on x86, below minus infinity. Keys are made canonical. That makes -0 tie
  with 0, though a client can tell them apart, so the added key is an integer that differs for all bits.

## What was found in DataFusion 55

The dialect's tests run each query on six orders and splits of its rows, and pass half of the plans through
their wire encoding. They, and a wider trial of the same kind, found these:

| what happened | what was done |
| --- | --- |
| The optimiser dropped the added keys after `unnest`, believing the group's key still unique. | That rule no longer sees sorts. |
| `LIMIT` on an array column gave other rows in other orders: a top-k sorts inner nulls last, but filters as if they were first. | Arrays and structs are sorted as bytes. |
| Two `string_agg`s could not share a query once each had its own order. | They keep their keys and sort at the end, and need no sorted input. |
| `EXISTS (... LIMIT 1)` could not be planned with a sort in it. | The sort is left out there. |
| `INTERSECT ALL` gave three copies of a row where one is right. | Copies are numbered and paired; `EXCEPT ALL` too. |
| `n > ALL (SELECT n FROM t)` in a query on `t` compared the column with itself. | The subquery is renamed. |
| A bare `x` after `FULL JOIN ... USING (x)` is only the left side's. | The plan no longer shows that it was bare, so the syntax tree is respelled with `ON` and `coalesce`. |

Two more came from reading its source. Its encoding of a window leaves out `FILTER` and `IGNORE NULLS`, so a
plan sent to another node would silently give another answer; both are rewritten away. And its grouped
`max` starts from the least finite double and lets any value replace a NaN; `min` and `max` are our own.

One was missed by those tests, and showed at once on a real cluster: `generate_series` takes only
nanoseconds, and our `now()` is in microseconds, so the documented way to fill gaps failed.
