# Metrics, slow queries and the console

## The problem

An operator could see almost nothing. There were no metrics, a refusal left no line in any log, and `system.queries` held a node's last thousand
queries, which is five seconds of the benchmark's traffic. Nobody could say afterwards why panels had been slow at ten past three.

Whatever we added must not slow panels, and must still be bounded with a thousand nodes, tens of thousands of replicas on each, and thousands of refusals a second.

## What we chose

The options in this section were weighed by reasoning. Only the chosen ones were built and measured.

**Metrics are statics in one list.** Handing a registry to every constructor would have changed most signatures in five crates, to allow for several nodes in
one process, which only tests have. One list also means that a counter is there at zero before anything has happened, which alerts need.

We use `prometheus-client` for counters, gauges and the encoding, but wrote a histogram and a family of our own. Its histogram takes a lock and cannot be read back, which the
console needs. Its family has no bound and cannot be iterated, and the encoder does not escape labels, although tables are named by users. It also writes only OpenMetrics, so we rename
the counters' `HELP` and `TYPE` lines to get the older format, which is the one that `promtool check metrics` reads.

**A query is in one phase at a time.** Spans, as in distributed tracing, would say more, but they overlap, so they do not add up, and they cost an allocation each. A stopwatch that
switches between seven phases costs a reading of the clock, and its phases sum to the wait. It cannot see inside `running`, so the replicas' processor time and the slowest node are recorded beside it.

**Totals are kept in memory, by minute.** A table in the cluster itself would outlive a restart, but writing it needs a majority and spare capacity, which are what is missing during the incidents that
it is to explain. Totals since the start, as in PostgreSQL's `pg_stat_statements`, cannot show one minute. Keeping every kind for every minute has no bound, since analysts never repeat themselves. So a past minute keeps 32 kinds
and folds the rest into one row for each class. By arithmetic that is at most 14 MB.

**The console has one request of its own.** At first we meant it to read only the `system` tables. But `system.replicas` and `system.problems` have every replica report, on the thread that also stamps writes: 0.7 s with
59,000 replicas ([replica-limit.md](replica-limit.md)). So the map comes from the catalog, and each node adds a status whose size does not depend on its replicas. That status is computed on a blocking thread, and reused for a hundred times the processor time
that it took. `system.problems` is read only when the map changes, while there are problems, or every two minutes. For the same reason no metric is made from it.

The console is plain JavaScript modules with no build step, and uPlot (51 KB, MIT) for charts. It builds the page from text nodes only, and its content security policy makes any write of markup an error.

## What it costs

```sh
trefoil up --nodes 3 --threads 2 --memory 4GiB &
trefoil bench --turbines 100 --history 10m --panel-rate 600 --analyst-rate 0 --duration 40s --warmup 10s &
perf record -F 999 -p NODE_PIDS -- sleep 20
```

This is a small fleet, so panels are nearly all of the work, and cheap: the worst case for a fixed cost on each. One node was scraped every second. The machine was busy with other work, so we
counted samples and not waits. We did not compare builds with and without, since other changes landed in between.

| samples of the three nodes in | share |
| --- | ---: |
| the monitor, the metrics and the records of `system.queries`, which were partly there before | 0.63% |
| the lexer, which makes the fingerprints, and also parses | 0.37% |
| reading the clock, for any purpose | 0.21% |
| the governor's thread | 0.03% |

So it all costs about 1%. The locks and allocations that it causes are not in those rows. In return, noting a query's progress no longer takes a lock that all queries share.

A scrape takes 0.25 ms of CPU and 16 KB (1,000 scrapes of an idle node). On 96 nodes on one host, the console's overview took 11 to 15 ms and 55 KB. With a thousand nodes only the page was tried, on a made-up overview.

## What went wrong

- **Statements that were refused while being prepared were not counted.** Twelve alerts fired under their faults, and the one for failing writes did not. Drivers that use the extended protocol prepare each statement first, and without a majority that step
  already fails, so the statement never ran and no counter moved. Queries with parameters had the same hole.
- **A cursor that a client kept open counted as a wait**, and would have set off the alert for slow panels. The histogram now leaves out the phase `sending`.

## Not done

- Most older messages in the log are sentences with their numbers in the text. With `--log-format json` only the slow queries, the audit log and a few others have fields of their own.
- Slow writes are counted and timed, but not logged one by one.
- The totals and the slow queries of a node that restarts are lost, apart from what it logged.
