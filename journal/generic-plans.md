# Generic plans, and running the small side first

## The problem

A panel was cheap to plan only if its `WHERE` clause fitted a small grammar, and only if it read one table once. Such a clause was
[cut out of the text](plan-cache.md), and a second parser and binder gave it its meaning. With `trefoil bench --panels varied`, 65% of the
refreshes fell outside that, and each went to a worker process to be planned in full. Two thirds of the cluster's processor time was spent
above the replicas.

The dearest of them were those that choose their turbines through a table of assets, by `IN (SELECT ...)` or a join. A join pruned nothing, so
they read the whole fleet: they were 31% of the replicas' time, and 74% of the slowest panels. Patterns such as `sensor ~ 'temp'` were
checked on every row, and were another 30%.

## Conditions on tags

Tags are constant within a series, so any condition on them can be evaluated on a dictionary. There were two places to do that. Only the second
was built, so the comparison is reasoned.

| where | for it | against it |
| --- | --- | --- |
| On the gateway, after asking the replicas for the distinct tags | It gives a list of values, which also prunes shards. | It adds a round to every shard for each refresh, and a condition across tags is no list. |
| **On each replica, as part of the filter** | No further round. The outcome is remembered for each dictionary, which only grows. | A pattern on the tag that the table is sharded by still asks every shard, though most answer from their dictionaries alone. |

The store cannot evaluate SQL, so a `TagTest` is a digest, opaque code, and a function that the query crate attaches when a request arrives.
A list of 5,000 turbines from a subquery travels in the same way, and so is hashed and compared as 16 bytes wherever a filter is a cache's key.

**Errors were the hard part.** `name::int > 5` may fail for a series that the query would never have read, and replicas' dictionaries
differ in the series that they have seen. A list of functions that cannot fail would have left out casts and all arithmetic. Declining and
planning again does not work once rows have been sent. So a failure is noted for its series, and raised only if that series has a live row
which the rest of the filter selects. That is the same on every replica.

## What may vary in a plan

The earlier entry rejected a plan with parameters because "the optimiser and the physical planner still run". That is true only of a plan that
is kept from before the optimiser. Now the optimiser is run once, on placeholders, and what it makes is right for any values.

- **The node cuts literals out by their tokens, and the ordinary binder types them.** A blank such as `$t3` is typed as a quoted literal
  would be, and where the binder would have read the literal as a timestamp, the blank becomes a timestamp that each run reads. So the second
  parser and binder (520 lines) are gone, and with them the need to imitate the first.
- **Only literals in `WHERE`, `ON` and `VALUES` are cut out.** A bucket's width or a `LIMIT` does not change between refreshes, and the planner needs
  to see both.
- **`now()`, `trefoil_snapshot()` and the results of subqueries are placeholders too.**
- **Values that are not part of a filter are compiled in**, and the compiled form is cached under them. The replicas' cache of tiles needs a
  threshold such as `value > 3` as a constant.

Nothing has to be shown about a template beforehand but that it was quick to build. Each run folds only constants that are bounded for the values
that they really have, and each step above the replicas sees all its rows before it starts. A join counts its pairs before it makes any.
Whatever is too much goes to a worker, which is why joins and windows can now stay in the node.

The worker answers the first query from the template that it has built, and the node builds its own when the second comes. That is two plannings
where there were four. Workers no longer keep templates.

## Joins

We first meant to aggregate by the join's key on the replicas, and to join and aggregate again on the gateway. For a fleet-wide chart by farm
that is 40,000 turbines times some hundred buckets, which is more than the store will hold. And an average of averages is not exact.

Instead, a join by tags to a small side with unique keys is rewritten as what it is: a filter, and a function of the tags. The small side's columns
are the function's constants. The aggregate above it is then an ordinary one over one table, and needs nothing new from the store.

That the side is small and its keys unique is not known until it has run. So both are assumed, and checked on its rows each time. If either is false,
the joins are rewritten less far (only tests for a match, then only pruning, then not at all), and the template is built again that way.

A node keeps a small side's result with the stamp at which it was read. The ledger that comes with each query's stamp says whether any of its
partitions has been written to since, so a refresh asks no replica about the assets. A forced recovery can lose rows without any write, so it
also ends what is kept; review found that.

That does not help TSBS, whose every query names other hosts. Decoding the names of 40,000 hosts on their replicas was 3.3 ms of each query.
So a node also keeps the columns of a small table that is seldom written, and filters those itself.

## The first and last rows

- `DISTINCT ON` was an aggregate that kept all the keys of its order for each of its columns, which is quadratic in the columns. That was the
  `53200` on 40,000 series of ten values. One that asks for the latest rows now numbers them instead.
- A bare `LIMIT` took the least rows by its output columns, which cannot be found without reading all. It now takes a table's earliest rows.
  SQL allows any, but this is a change in a documented rule.
- The newest buckets are tried on a short range that grows eightfold. Bisecting on estimates, as is done for rows, would have cost more
  round trips than the query.

## What it is worth

These are milliseconds of CPU for a refresh on 100 turbines, from `tests/measure/variations.py` on a busy host.

| panel | before | after |
| --- | --- | --- |
| a pattern on a tag | 987 | 0.9 |
| `IN (SELECT ...)`, or a join to the assets | 26 | 2.1 |
| grouped by a column of the assets | 22 | 2.6 |
| a join to `VALUES` | 22 | 0.8 |
| a window function over buckets | 1.7 to 3.3 | 1.0 |
| one that already had a template | 0.4 to 0.8 | 0.6 to 0.8 |
| the first time that a plain panel is seen | 5.4 to 6.1 | 5.7 |

On an 8-core machine, `trefoil bench --turbines 100 --sites 12 --history 30m --scenario cost` compared 6e7019f with 2434a9b, which has much other work in it too.
`--panels varied` went from 54 panels a CPU-second to 283. **The nine fixed panels went from about 660 to about 530**, with the writes stopped, and that is not mended.
The profile shows no one cause: 14% of a node's time is the store's planning and stepping, 6% writing to sockets, 4% filling in a template and 4% routing.
[earlier-figures.md](earlier-figures.md#the-time-series-benchmark-suite) has TSBS.

## What went wrong on the way

- **A query scanned tables over 1,000 times.** A small side that stays in its join is run twice, and nested joins multiplied that. The
  test beside PostgreSQL found it. A small side may now have four scans.
- **`interval '1 hour'` had no template**, since our grammar takes `interval` for a column unless a string follows it.
- **A join by a key and a range of time lost its bounds** when it became a lookup. The test of pruning found it.
