# Who should keep a panel's states

This is a design and two models. **None of it is built.** The second model leaves out late batches, and in a trial with them [a keeper for each node cost twice as much](what-a-refresh-costs.md#one-keeper-for-a-node-loses).

## The problem

A refresh pays for each partition by itself. That is [about 120 µs](what-tiles-keep.md#what-is-left) besides its reading, and the aim is 25. Of the store's time in a profile of 64 thin shards, a quarter is finding the series and the cached tiles and planning, a tenth is putting
tiles back, and most of the rest is finding and opening the blocks of two edges. Routing is a twentieth of the query threads' time, and a node already gets one message and sends one reply. So trimming the node that is asked cannot reach the aim:
the tiles must be kept for several partitions at once.

## The rule for corrections

A keeper has an entry for a panel: a stamp, a set of partitions, and a state for each tile. A query at a stamp may use a tile only under all of these conditions. We modelled three partitions of three replicas, with corrections, deletions, lag,
restarts, short memories of touches, old snapshots, detours and forced recoveries, and compared every tile with the truth. With all six, none of 20,000 runs went wrong, and half of the tiles were reused.

| condition | wrong runs of 2,000 without it |
| --- | ---: |
| The query reads the very same partitions. A detour, a hedge or an expired window changes them without a write. | 1,800 |
| No write between the two stamps touches the tile, whichever stamp is the later. | 1,981 |
| The replica has applied all writes up to the later stamp. It knows that only of the query's own, so **an older snapshot should use no entry.** | 1,546 |
| The replica remembers every touch since the earlier stamp. After a restart or a copy, it does not. | 286 |
| No forced recovery lies above the entry's stamp. | 319 |
| When an entry takes a later stamp, it drops the tiles that were not checked, such as those outside the window. | 1,463 |

Stamps and times mean the same on every replica, so the rule holds wherever the entry is kept and whichever replica answers.

## The keeper

A state that is merged across partitions is spoilt by a correction in any of them. These are the seconds of rows that a fleet-wide table of one sensor reads at a refresh, in a model with tiles of 10 s and 3.7 corrections a second, up to 300 s late.

| the states are kept by | touched tiles are read again | corrections are applied as differences | times that tiles are looked up and put back |
| --- | ---: | ---: | ---: |
| each partition, as now | 26 | 20 | 64 |
| **each node** | 75 | 20 | 6 |
| one asker, to which the panel is forwarded | 232 | 20 | 1 |
| any of six askers, each of which sees it once a minute | 345 | 70 | 1, with six copies |

At 0.5 ns a row and 40,000 series, 75 s cost 1.5 ms and 345 s cost 7. Keeping tiles for each node should save about a third of 64 times 120 µs, which is 2.5 ms. So:

- **The asker is the wrong keeper of states.** It outlives a lost replica, but pays for that at every refresh. It should go on keeping charts' finished buckets, which need no state.
- **Each node wins only while a row costs well under 1 ns, or corrections stay differences.** At today's 1.5 to 2.5 ns, the 55 s more would cost 3 to 5 ms. So we did not build it beside the change to pages, and the differences should not be deleted first.
- **It does not reach 25 µs by itself.** Each partition still finds and opens its edges. The leading edge must come from the memtable with no plan, and the trailing one from a place that the entry remembers.

## The steps

1. Have the store add some ranges of time of one partition into a sheet that its caller owns, with groups numbered by a map that the caller keeps for each dictionary.
2. Keep one entry for each panel and node, under the sorted ids of its partitions. A refresh takes the touches of all of them, mends or drops those tiles, and adds each partition's edges into one sheet.
3. Delete the tiles of partitions, and the merging of their totals on the node.

An entry is lost whenever one of a node's partitions moves to another replica. So routing must first send a panel's partitions to the same replicas from every node, which [is not yet shown](prices-from-profiles.md#what-was-given-up).
