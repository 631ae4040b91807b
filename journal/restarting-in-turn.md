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

An earlier form, in which each node reported its own caches, ran once on [the slice](cheap-panels-in-a-loss.md), at 450 panels a second on seed 503. The six restarts took 79 s, and 5.7% of the panels were missed.
**That shows the pace, and not the gain:** 1.6 of the host's cores were stolen, and 1.1% were missed before any restart. The bar is that none is.

The final form ran twice with assertions, at 350 a second on seed 507. One run restarted a node every 15 s, with no wrong answer. It had 2.6 of its 8 cores stolen, and missed 20%.
The other shared its cores with compilers. Its first restart was not paced, perhaps since three minutes of history made the refreshes too cheap. **Its fourth node then exited as it started again,** and that node's log was not kept.
`fault.sh` starts a node as soon as the old process has lost its program, which may be before it has let go of its ports and its folder. That is a guess.
