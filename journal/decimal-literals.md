# Decimal literals are numerics

## The problem

A literal such as `0.1` was [held as a double](scalar-expressions.md), so `0.1 + 0.2 = 0.3` was false, and `WHERE n * 0.1 = 0.3` missed the rows with 3.
The differential test could not see it: its decimals were all ones that a double holds, and it let a double stand for a `numeric`.

## The options

1. **Work out constant expressions exactly, and keep the rest as doubles.** That mends the first example and not the second. Not built.
2. **Make `extract` and means of integers numerics too.** That would end the exception altogether. But the panels' `floor(extract(epoch from time) / 60) * 60` would be
   grouped and sent as numerics. Not built.
3. **A literal is a `numeric`, and is read as a float wherever that is what it meets.** Chosen. That covers floats, the values of option 2, and comparisons with integers, where
   the double gives the same answer.

## What it costs

One node and 2 million rows, in milliseconds. `v` is a double and `n` an integer. Each is the best of four runs on a machine that was busy with other work, so only large ratios mean anything.

| | as doubles | option 3 alone | and with short numerics |
| --- | --- | --- | --- |
| `sum(v * 0.1)` | 98 | 90 | 39 |
| `WHERE n > 2.5` | 32 | 50 | 31 |
| `sum(n * 0.1)` | 45 | 3,366 | 296 |
| `WHERE n > 0.9 * 1000` | 54 | 1,759 | 255 |
| `avg(CASE WHEN v > 50 THEN 1.0 ELSE 0 END)` | 48 | 512 | 76 |

Turbines often report scaled integers, so the third row is an everyday query. Every step of it made a big integer for each row. Numerics of up to 18 digits now take a path
without allocations, and that query is still about six times as slow as with doubles.

A join to `VALUES ('a', 1.5), ...` lost its lookup and its cached plan, since small tables could hold no `numeric`. They now can, if it has at most 100 digits.

The benchmark's two kinds of panels gave 571 shapes of query. The 135 with parameters were left out. The other 436 all had cached plans before and after, and 418 had the same plan.
The 18 with `100.0 * count(...) / ...` differ only in the projection above their aggregate, and give a `numeric`, as in PostgreSQL.

A `RANGE` frame with an offset over `n * 0.5` is now refused, as it always was over a `numeric`. `generate_series` had to learn numerics.
