# Restarting in turn

## The problem

`/ready` let six nodes restart within 7 s. Each lost its tiles and its plans, so every panel was a first sight at once, and a slice [missed 16% of them](partners.md#what-is-left). The whole fleet took 25 s, and missed 17% (d6f3834d, one run).

## The change

The next restart waits until dashboards have refreshed once from the node that came back. The cluster then fills one node's caches at a time, as after a loss, and in the best layouts.

The node that has restarted cannot know that dashboards need it, since they avoid it for its first 2 s. The others know. Each notes when a refresh last had to go round a node, and what its refreshes would cost with no tiles.
If that is over a tenth of a core, it reports `cold_caches` for 12 s. The warning counts only for a node that has been up for under five minutes, so one that keeps failing blocks no restart. A cluster without such dashboards waits no longer than before.

| considered | why not |
| --- | --- |
| Saving the tiles at a clean stop | It is the real cure, and was not built. A tile is valid only while its replica remembers every write since, and a restart forgets those. |
| Waiting only while the cluster is busy | It would hold each restart at the edge of an overload, and would wait on any host that other programs keep busy. |
| A fixed pause after each start | Small clusters and tests would wait for nothing. |

## What it gained

This is [the slice](cheap-panels-in-a-loss.md) with four minutes of history, at 380 panels a second on seed 508. It is one pair, with no steal and no wrong answer. The paced program was an earlier form,
in which each node reported its own caches, and had the [changes to shedding](prices-before-planning.md) too.

| | the stage, s | panels missed | over their target or missed | a turbine's p50, p99, ms | writes' p99 |
| --- | ---: | ---: | ---: | --- | ---: |
| d6f3834d | 12 | 180 of 4,489 | 3,590 | 527, missed | 572 |
| paced | 76 | **0** of 28,881 | 1,360 | 9, 292 | 36 |

**The bar of three times the target is still missed:** the worst class took 7.8 times its own in its worst 10 s. With 1.6 cores stolen, at 450 a second on seed 503, the same program missed 5.7%.

The final form ran twice with assertions, at 350 a second on seed 507. One run restarted a node every 15 s, with no wrong answer. It had 2.6 of its 8 cores stolen, and missed 20%.
The other shared its cores with compilers. Its first restart was not paced, perhaps since three minutes of history made the refreshes too cheap. **Its fourth node then exited as it started again,** and that node's log was not kept.
`fault.sh` starts a node as soon as the old process has lost its program, which may be before it has let go of its ports and its folder. That is a guess.
