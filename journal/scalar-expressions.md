# Scalar expressions are typed by our own tables

## The problem

Of 227 everyday expressions run beside a real PostgreSQL on 6e7019f, 70 silently gave another answer and 40 were
refused. The differential test had not noticed, because it held the replicas against one another and against DuckDB,
with each expression spelled differently for each.

The differences had three sources. DataFusion coerces operands by its own rules, so `extract(minute from time) / 60`
was a division of integers. Arrow's kernels have their own meanings, so `99.9::int` was 99, and the difference of two
times was a duration, which did not compare with an interval. And some 250 of DataFusion's functions could be called,
many with PostgreSQL's names and other behaviour.

## The options

These were reasoned about, and only the last was built.

1. **More rewrites after DataFusion's coercion,** as there were for integer overflow and for times without seconds.
   By then the operands have been cast, and what the query wrote is lost: a quoted literal looks like text, and `2.5`
   like a double. Each case would need a rule of its own, without end.
2. **Hooks in DataFusion's planner.** It has one for binary operators, but none for casts, functions or `CASE`. Those
   could be disguised as operators in the syntax tree. But DataFusion settles the types of a `UNION` only after
   planning, so an expression over one would have been typed too early.
3. **Our own typing of the syntax tree,** from the leaves up, with tables of types, casts and signatures. This became
   simple once the structure of a query was bound by our own code too.

`crates/scalar` holds the tables and knows nothing of plans. `query/src/dialect/typing` walks the syntax. Comparisons,
`IN`, `LIKE`, `CASE` and the logical operators stay DataFusion's own nodes, so that joins, pruning and the optimiser
still recognise them. Everything else is a call into the table. It replaced the rewrites for integer overflow, time
literals, `greatest` and `nullif`, and the two wrappers that bounded the size of results.

## Decisions within it

**`numeric` is real, and is held as bytes.** `round(avg(value)::numeric, 2)` is among the commonest things that analysts
write, and it must show `12.30`. Arrow's decimals fix one scale for a column, while `value::numeric` has a scale for each
row. So a numeric is a `LargeBinary` whose bytes sort as the numbers do, which makes sorting, `min` and `max` free.

**Decimal literals stay doubles,** with a type of their own, `Decimal`, that chooses functions and rounds as `numeric`
does. Making them real numerics would have removed an exception. But `avg(CASE WHEN ... THEN 1.0 ELSE 0 END)` would
then run on big integers for every row, and the panels' `floor(extract(epoch from time) / 60) * 60` would change type.
That cost was reasoned, not measured. It was [measured later](decimal-literals.md), and literals became numerics.

**Equal values with several forms.** `'1 day'` equals `'24 hours'`, and `1.0` equals `1.00`. Floats already had this
problem with -0, so the same canonical key is put around comparisons, sort keys and group keys. A group cannot show its
key, which would turn `12.30` into `12.3`, so it shows the least of its rows' forms.

**Most functions work a row at a time,** on a small enum of values, which keeps each to a line or two and the crate quick
to compile. Rows are sorted by tags and time, so each run of equal arguments is computed once. Arithmetic and the
functions of doubles work on whole batches.

**Errors must not come early.** Dividing a double by zero is now an error, so `value <> 0 AND 100 / value > 1` would
fail, since DataFusion runs both tests on whole batches. A test that can fail is now put in a `CASE` behind the earlier
tests of its columns.

## Wrong guesses

- That `CASE` did nothing at first. DataFusion's simplifier turns a `CASE` of booleans back into `AND` and `OR`, which
  also broke a guard that a user had written. Such a `CASE` is now made of integers.
- Planning time doubled with each nested function, and we took that for DataFusion's coercion. With our own typing, 60
  nested `replace()` still ran into a 5 s time-out. A stack trace showed the parser, which in its PostgreSQL dialect
  reads every argument twice in case it is a name. Our grammar turns that off.
- A cube root differs from PostgreSQL's in the last bit, because Rust's is correctly rounded and the C library's is not.

## How it is tested

The server lists its signatures, and `tests/differential/expressions.py` makes calls from that list, over literals,
columns and parameters, in seven time zones. `tests/queries/test_expressions.py` fails if any signature never gives a value
that PostgreSQL confirms. For one call on constants, the SQLSTATEs must agree too. The long run is
`cargo xtask differential --only-expressions --queries 100000`.

The first run, of 8,800 expressions, found 59 differences. Most were `oid` being sent as `bigint`; the rest were cube
roots, decimals beyond a double's range (now refused), casts of integers to `bytea` (new in PostgreSQL 18, and still
missing), `to_char` of an infinite `real`, and errors in operands that PostgreSQL had not needed.

A later run of 16,000 expressions on new seeds found 13 more, all in corners: `to_char` of numbers without a fraction,
and a `real` whose shortest text lies just half-way to the next float, for which PostgreSQL writes another digit.
PostgreSQL's regression files for numbers and strings found that the part of a `SIMILAR` pattern before its quotes must
match as little as it can. These were mended.

## What is left

- `pg_typeof` and a cast to `name` give `text`.
- `array_agg(DISTINCT x)` and `sum(DISTINCT x)` of numerics or intervals show the canonical form, so `1.50` becomes `1.5`.
- A test in one query level does not guard a division in the `WHERE` clause of the next, once the optimiser has merged them.
- Comparing a date beyond the range of timestamps with a timestamp fails with `22008`, where PostgreSQL answers.
- The last run, of 24,000 expressions on new seeds, found four differences. `to_char(0.5::float8, 'RN')` gave `I` where
  PostgreSQL rounds to zero, which is mended. The other three are errors about an invalid pattern, zone or origin, which PostgreSQL
  did not reach for the values in question. [binder.md](binder.md#the-last-large-run) has a later run of 80,000.
- Nothing here has been timed. The tests show that panels still have cached plans, are pruned, and are worked out by the store.
