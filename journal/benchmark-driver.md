# A driver that is not the bottleneck, and scenarios that can be compared

All figures are from a machine of 32 cores that other work kept at a load of 50 to 130. The CPU times say
something. The waits say only whether the driver kept up.

## What a panel cost the driver

The server was on its way from 35 ms of CPU a panel to about 1, so the driver had to ask over 10,000 a second
from the same host. No server was that quick yet. So we put a throw-away proxy in front of a real cluster of 140
turbines on 10 sites, with an hour of history, which replayed the first answer to each shape of query. Its answers
have the real sizes, and are of course wrong, so they were read but not checked.

| at 12,000 panels/s for 20 s | driver's cores | CPU a panel | driver's lag, p50 and p99 |
| --- | --- | --- | --- |
| rows through `tokio-postgres` (`5f0bc91`) | 2.24 | 187 µs | 493 ms, 5.3 s: it fell behind |
| replies kept as the bytes that came (`9d8d679`) | 0.88 | 73 µs | 0.3 ms, 5.1 ms |

A `turbine` panel has up to 1,440 rows, and the library makes an object of each, with a list of its cells' places
and two reference counts. `perf` put 69% of the time in the driver's own process, nearly all of it there and in the
allocator. Yet only the sample that is checked is ever read. Now the library only logs in, and the driver looks at the
length of each message to find the end. What is left is 61% kernel. The second commit also raises the priority of
the threads that time panels, which must account for some of the lag, and for none of the CPU time.

We had expected the rows to be the problem, and planned to vectorise the generator. They were not:

| `wide`, with 10 to 20 s of history | rows/s | driver's cores |
| --- | --- | --- |
| 1,200 panels and 5 studies a second | 4.54M | 0.74 |
| no panels | 4.60M | 0.52 |
| no panels, catching up after an outage | 8.1M | 0.89 |

Twice the rate was not reached on that machine, where the nodes got under four cores. The report has since shown
the driver's own part of a write's wait: in a later try, 33 ms of a median of 1,088.

Generating readings was 11% of the first. It was left as it is, and the checker goes on using the same code.

```sh
scripts/bench.sh --profile wide --seed 1 --history 20s --warmup 5s --duration 15s
```

## Stages of one run

Most bars are ratios: a p99 over the steady one, goodput over capacity. A seed alone moved the baseline's
headline by 10%, and a loaded table takes minutes to make. So a scenario is a list of stages on one table, with the
steady one beside it. For that, a higher rate has to be the same dashboards and more of them. It was not: the most
popular site was drawn after a shuffle whose length depended on the rate, so `burst` would have moved the hot spot.
Seeds therefore give other panels than they did in [the baseline](baseline.md), and the same rows.

## Keeping the checker ignorant

The checker knows only the seed and when each site's writes were sent and saved. Two scenarios might have needed more.

- **Twice the ingest** could be a second fleet, or rows from before the history. Either is a second stream to
  account for. Instead the sites are held back for a minute and then catch up at twice their rate, which is
  also how it happens in life. The price is that the cluster gets a minute's rest first.
- **A backfill** that resent a batch as it first was would undo its correction. So it sends both, and passes over the
  seconds whose correction is still to come. No answer may then change. It follows that `backfill` measures rows that
  the table already has, and not old rows that are new to it.

## Which layout a query favours

We guessed from the orders' leading columns, and then counted the blocks read on each layout, with 300 turbines on
72 sites and 20 minutes of history:

| blocks, summed over 2 to 43 queries | `by_time` | `by_region` | `by_sensor` |
| --- | --- | --- | --- |
| `reporting` | **100** | 208 | 1,728 |
| `percentiles` | **85** | 604 | 3,285 |
| `export` | **11** | 14 | 640 |
| `site_overview` | 853 | **209** | 3,007 |
| `correlation` | 217 | **72** | 828 |
| `steps` | 2,181 | **129** | 1,712 |
| `power_curve` | 10,980 | 1,167 | **126** |
| `threshold` | 31,158 | 31,133 | **548** |

```sh
scripts/bench.sh --turbines 300 --sites 72 --history 20m --scenario routing
```

The guess for `site_overview`, a site's last minute, was `by_time (time, site)`, and was wrong. A shard has about six
sites, mostly in different regions, so `by_region` is nearly an order by site. `by_time` wins only for a few seconds
of many sites. That leaves it one class of panel, so a third of `skew`'s even mix is `reporting`, and the two
mixes are compared by the CPU time that they get through and not by their panels. The usual mix is already 78%
`by_sensor`.

## The search believed one stall

The first search stopped doubling at the first rate that missed a p99. In one run it found 3,200 panels/s for one mix
and 65 for another of the same cost, because the machine stalled while the second was at 100. Trying a rate again
until it passes would flatter the server. Instead the search goes on to twice the rate, unless the cluster was
plainly swamped, and the capacity is the highest rate that held at its one try. Every probe is in the report.

## Lag needs the server's help

Stopping a process makes it silent, which is a lost node and not a lagging one, and slowing it slows everything.
Nothing outside can hold back applying alone, so the node has [a small hook](../crates/fleet/README.md#rehearsing-lag). It is a
file and not a setting so that it can come and go within one run.
