# The first and last rows

## The problem

`SELECT * FROM readings LIMIT 10` and `ORDER BY time DESC LIMIT 10` are the first things that anyone types.
Since [ties are broken by the data](ties.md), both read the whole table.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
| --- | --- |
| Morsels are taken best first, and skipped once the top-k's threshold rules them out. | Without a range of time all layouts look alike to the router, and in two of them every morsel spans a long time. Each partition would still be opened on some replica. |
| Try the last second, then the last minute, and so on. | The data need not end now, nor begin with its window. The first step that reaches it may take all of it. |
| **Bisect on the replicas' estimates for a time to cut at, and count the rows beyond it.** | It costs a round trip for each halving, and reads the end twice. |

The cut is one more predicate, so routing, failing over and stages needed no change. The count is made at the
query's snapshot, which is why a wrong estimate costs time and never a row. Scans of under 250,000 rows are left
alone: that figure is a guess.

## What it reads

```sh
trefoil up --nodes 3 --dir /tmp/t --base-port 5432 &
trefoil bench --seed 1 --turbines 20 --history 30m --panel-rate 1 --warmup 1s --duration 2s   # 4.1M rows
psql postgres://trefoil@127.0.0.1:5432/trefoil -c 'EXPLAIN ANALYZE SELECT * FROM readings LIMIT 10'
```

| query | blocks read: the count, and then the query |
| --- | --- |
| `ORDER BY value DESC LIMIT 10`, which needs the whole table | 1,013 |
| `LIMIT 10` | 14 + 14 |
| `ORDER BY time DESC LIMIT 10` | 12 + 12 |
| `max(time)` | 12 + 12 |

This was a debug build on a loaded machine, so no times are given. `EXPLAIN ANALYZE`'s own `time` leaves out
the bisection and the count, as it does scalar subqueries.

`min(time), max(time)` together still read everything, as does a `LIMIT` whose first column is not the time.
