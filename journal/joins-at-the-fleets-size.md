# Joins at the fleet's size

## The problem

[Aggregates below joins](aggregates-below-joins.md) were tuned on 200 turbines, where a small side is small. The fleet's register has 40,000 rows, its log 432,000 with a write each second, and its forecasts 120,000.
The first run of `--panels joined` on the whole fleet missed 62% of its panels. 12 of 28 cores were printing arrays of floats as text, and no panel that read the log ever had a cached plan.

[`measure.joined_fleet`](../tests/measure/joined_fleet.py) has those tables and 64 shards, but only one sensor at one reading in ten seconds. So it fits beside other work, and shows what the joins cost.
