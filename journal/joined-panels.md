# A benchmark of joined panels

## The problem

Operators' panels join a register, a log of events, forecasts and prices, and `mixed` has only a lookup of names. Rules for such joins need a
workload that runs on the whole fleet, checks its answers, and was not written to suit them. `--panels joined` was written without sight of [those rules](aggregates-below-joins.md).

## Decisions

| question | options | chosen, and why |
| --- | --- | --- |
| How are the queries described? | A shape for each, as `mixed` has; or one join, up to two keys, a function and a term | The latter. One evaluator of 200 lines and one writer for the peers then cover twelve kinds. |
| How is a log checked that changes during the run? | Keep a copy of each version; or make it a function of the seed and a time | The function. One transaction a second brings it up to a time, so an answer may have seen any of a few times. That is one more choice beside the sites' writes in flight. |
| How are rankings checked? | With slack; or only on extremes | Only on extremes, which are exact. Two means that differ in their last bit could change places. |
| What do the peers get? | Trefoil's text; or their best form | The grouping before the join, on their rollups, wherever the term is a straight line in the value. Their events carry all tags, and whole seconds. |

## What it showed

- A table keyed by time refuses rows over an hour ahead, so the forecasts need `max_ahead`. The error does not name that option.
- On 24 turbines, ClickHouse agreed with Trefoil on all of 216 joined queries, 166 of them with rows. DuckDB's agreement is a test.

Its bars are measured by `cargo xtask peers --panels joined` and `scripts/bench.sh --profile wide --panels joined`. It is a workload, so it has no roofline of its own.
