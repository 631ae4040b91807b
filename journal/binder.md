# Binding the structure of a query ourselves

## The problem

Trefoil's replicas agreed with one another, and with DuckDB on queries that had been written to suit both. Nobody
had asked PostgreSQL, whose drivers and SQL people use. Beside a real one, `sum(v) OVER (w ROWS ...)` ignored the
partition of `w`, `count(b.*)` counted unmatched rows, and `TABLESAMPLE` was ignored. None of these was an error.

To see how wide this was, we ran the queries of PostgreSQL's own regression files on both (`cargo xtask regress`).
On the fourteen files about the structure of queries, commit 6e7019f gave 552 equal answers, 149 refusals and 524
differences. Many of those were only the type of an integer literal, but many were names, joins and subqueries.

## The options

1. **Keep respelling the syntax tree for DataFusion's binder.** That is what `plan/syntax` did, in 570 lines, for
   output names and for `USING`. It works without knowing any table's columns, so it could not tell what a name
   meant, and had to refuse `NATURAL FULL JOIN`. Reading DataFusion's binder showed that it matches syntax with `..`,
   so each new field of the parser is ignored by default. We did not try to extend this.
2. **Mend the plan afterwards.** By then the named window, the sample and the `b.*` are gone. Reasoned, not tried.
3. **Use PostgreSQL's own parser, through `pg_query`.** It would end all gaps in the syntax, but it gives only a
   tree, so the binder would still have to be written, and it brings a C build. Not tried.
4. **Write the binder**, from the parser's tree to DataFusion's logical plan, and keep its optimiser and operators.

We chose the last. It is about 4,500 lines in `plan/bind`, and replaces `plan/syntax` and `dialect/series.rs`.

## What made it small enough

**Every column has a name of its own.** Most of the old trouble came from using the plan's column names as the
query's scope. Now the scope is a separate list, and the plan never has two columns that could be confused.

**An order is a list of keys, not a state of the rows.** A sorted subquery passes its keys up as hidden columns.
A window or an `array_agg` above it takes them as its own. So the answer is the same on every layout and with any
number of threads, which it would not be if rows merely stayed in order.

**Subqueries are joins before DataFusion sees them**, by the method of Neumann and Kemper (2015). DataFusion's own
rules handle only equalities under an aggregate, and refused `ORDER BY time DESC LIMIT 1`, the commonest of all.
`IN`, `ANY` and `ALL` reduce to two questions: is there a matching row, and is there a null. The general method
reads the outer rows twice, so the usual shapes have short cuts that do not.

**Grouping sets are a union of plain aggregates.** This reads the input once for each set, where DataFusion's operator
reads it once in all. In return each branch can be answered from the store's summaries, and duplicate and empty sets
need no special care. We did not measure which is quicker for an analyst's `CUBE` over raw rows; it is likely the
operator. Sets are limited to 64.

## What the random queries found

`tests/differential/structures.py` nests these features in one another, and holds two layouts against PostgreSQL.
Of the first 16,000 queries, six had wrong rows, for three causes, all beneath the binder:

- DataFusion turns `a IS NOT DISTINCT FROM b` into a join key by noting that nulls match *in the whole join*, and then
  merges the keys of `x = y` into the same join. Such a condition now compares bytes that are never null.
- It drops keys of a `GROUP BY` that it believes other keys to determine, and after a join and a `DISTINCT` believes too
  much. Those beliefs are now hidden from it.
- A `RANGE` frame of `interval '1 day'` that ends in an hour which the clocks skip has no end at all. That row is now an
  error that says to write hours. Giving PostgreSQL's answer would need a window operator of our own.

The regression files found what the generator's author had not thought of: an aggregate that belongs to an outer query
only through a subquery, `'1 year'::interval PRECEDING`, and a sort above a union that DataFusion planned and then rejected.

## The last large run

At commit 6e3fe8c we ran everything on new seeds.

| run | equal | refused | differing |
| --- | --- | --- | --- |
| 112,000 queries of structure | 111,774 | 111 | 14, and 2 more that failed only in stages |
| 80,000 expressions | 70,272 | 165 | 64 |
| 20 regression files | 1,547 | 592 | 20, and 27 more by listed exceptions |

The rest of the random queries were errors on PostgreSQL. All 16 findings of structure now give PostgreSQL's answer, on
each of three layouts, with stages forced and without. Ten went away with these three changes to DataFusion's optimiser:

- Its rule for needless joins took a join's groups for unique, and dropped their copies. The rule is removed.
- It moved a sort below an `OFFSET` that had no `LIMIT`. The order is now forgotten there.
- It interleaved a union's branches, and failed when a later rule changed them. That is turned off.

The other six had three causes:

- **Two wrong answers.** We suspected the optimiser again, but the plans showed a plain `=` where the binder joins a
  subquery to its outer values. It does that for values that cannot be null, and DataFusion says that a scalar subquery
  cannot be null if its column cannot, although it is null when it has no row. The binder now makes that column nullable.
- **One internal error.** DataFusion moved a projection below a filter that also chose columns, and mixed up positions in
  the filter's input and output. With columns of the same names that could have been a wrong answer, though we saw none.
  Such a filter is now split in two just before that rule.
- **Three plans that DataFusion rejected in stages.** It dropped a sort above groups that came in order, and then could not
  prove that it had been right to. We reasoned that it loses track of the unique key. The groups' order is now forgotten.

Many of the findings among expressions and regression files had been mended by the time we looked at them, the `MMT` zone
(refused) and `TZM` among them. Half of the expressions' seeds, run again, still gave 15 differences. Of those we mended
`to_char` of a float as a Roman numeral, `sind(-0)`, an infinite time in an invalid zone, and a float that lies half-way
between two shortest texts. `to_timestamp` now refuses a zone such as `MSK` as unsupported. One `to_char` of the regression
files showed a wider fault: a cast to `double precision` inside an aggregate left a decimal a decimal, so `sum(x::float8)::int`
rounded 2.5 to 3. Trying its neighbours showed the reverse in `(SELECT 2.5)::int`, which gave 2. Both are mended.
`docs/sql.md` names the differences that are left. Besides those, `make_timestamptz` with both a wrong date and a wrong zone
complains of the zone, and PostgreSQL of the date.

## Wrong guesses

- We expected the parser to be the sound part. It does not see a query in `((SELECT ...) UNION ...)` within an expression,
  and reads `SELECT WHERE false` as a column. `session/sql/clauses.rs` respells such tokens, and names the clauses that
  it lacks. That list is only as complete as the regression files: other valid syntax may still get a syntax error.
- We first built `DISTINCT ON` with DataFusion's node. It checks its keys again whenever it is rebuilt, so the binder now
  makes the aggregate itself.
- Giving a series an order put a sort above it, so that it no longer streamed. It is now known to be in order already.
- A series' column used to be called `value`, and seven of our own tests relied on that. So may users, and it still works.

## What remains

A CTE is computed at each use, so one with `random()` that is used twice is refused. An endless recursive CTE is ended by a
`LIMIT` only if it makes one row in each round, because otherwise the rows that the limit keeps would depend on the layout.
