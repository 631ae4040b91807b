# How many nodes share a partition

## The problem

Placement [scattered on purpose](rebuilding.md#drawing-on-many-nodes), so that a rebuild could read from many nodes. With 5,760 partitions on 30 nodes in three zones,
996 of the 1,000 threes across zones held all copies of something, and 300 of the 435 pairs a majority. So nearly any two failures at once stopped some writes, and any three lost data.

## Options

| | | |
| --- | --- | --- |
| a few fixed permutations of the nodes | The fewest threes for a number of partners. | Each change of the nodes draws them anew, so 90 days of changes add up. They cannot follow unequal disks. Reasoned only. |
| reuse the sets that the catalog has | Survives any change. | Picking from them greedily leaves nodes over, so windows are uneven or sets are added without end. Reasoned only. |
| **cells**: any three within a small group of nodes | Greedy picking within a cell never gets stuck, and weights need nothing new. New nodes form new cells. | Three times the threes of permutations, for the same pairs. |

A cell is a preference in the [placement rule](../crates/catalog/src/placement/rule.rs), below zones, room and quotas. Where zones are unequal, a cell borrows from the next.

## The size of a cell

The real rule placed 90 windows on nodes in three zones, and the real planner rebuilt one node of 4 TB. Copying is a model: each node sends, and receives, 128 MiB/s. Checking and sorting are left out.
A cell of 1,000 is no bound at all, and a cluster too small for two cells is one.

    TREFOIL_CELLS=3,6,9,18,1000 cargo test --release -p trefoil-catalog copysets -- --nocapture

| nodes | shards | cell | pairs | threes | senders | builders | hours to copy | pairs after | threes after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 64 | 3 | 37 | 16 | 5 | 4 | 3.5 | 43 | 29 |
| 16 | 64 | 6 | 53 | 41 | 7 | 4 | 2.4 | 55 | 57 |
| 16 | 64 | **9** | 85 | 150 | 11 | 4 | 2.2 | 74 | 120 |
| 30 | 64 | 3 | 30 | 10 | 2 | 9 | 4.2 | 46 | 18 |
| 30 | 64 | 6 | 60 | 40 | 4 | 9 | 2.1 | 88 | 68 |
| 30 | 64 | **9** | 78 | 70 | 6 | 9 | 1.5 | 114 | 124 |
| 30 | 64 | 1,000 | 300 | 996 | 20 | 9 | 1.0 | 280 | 899 |
| 200 | 64 | 3 | 424 | 188 | 2 | 38 | 4.1 | 498 | 225 |
| 200 | 64 | 6 | 613 | 402 | 4 | 41 | 2.4 | 719 | 463 |
| 200 | 64 | **9** | 794 | 736 | 6 | 37 | 1.5 | 900 | 796 |
| 200 | 64 | 18 | 1,371 | 2,221 | 13 | 44 | 0.8 | 1,490 | 2,264 |
| 200 | 64 | 1,000 | 9,461 | 5,599 | 78 | 65 | 0.3 | 9,410 | 5,598 |
| 200 | 640 | 3 | 758 | 377 | 2 | 34 | 4.2 | 824 | 410 |
| 200 | 640 | 6 | 915 | 686 | 4 | 35 | 2.1 | 1,037 | 800 |
| 200 | 640 | **9** | 1,135 | 1,125 | 6 | 33 | 1.4 | 1,299 | 1,337 |
| 200 | 640 | 18 | 1,678 | 3,003 | 12 | 35 | 0.8 | 1,970 | 3,460 |
| 200 | 640 | 1,000 | 13,333 | 51,574 | 133 | 66 | 0.1 | 13,200 | 51,512 |
| 1,000 | 1,024 | 3 | 1,111 | 389 | 2 | 12 | 4.2 | 1,133 | 400 |
| 1,000 | 1,024 | 6 | 2,097 | 1,417 | 4 | 13 | 2.2 | 2,136 | 1,451 |
| 1,000 | 1,024 | **9** | 3,084 | 3,096 | 6 | 14 | 1.5 | 3,150 | 3,182 |
| 1,000 | 1,024 | 18 | 6,027 | 11,906 | 12 | 29 | 0.8 | 6,238 | 12,044 |
| 1,000 | 1,024 | 1,000 | 180,954 | 90,128 | 256 | 248 | 0.1 | 180,846 | 90,131 |

**Nine.** For independent failures the size hardly matters: fewer partners are exposed for longer. It matters when nodes fail together, where smaller is better, and for queries, where larger is, since a lost node's
queries fall on its partners. Nine gives each node six partners, who rebuild it in under two hours, which is less than checking and sorting take. Up to 17 nodes stay one cell. At 16, cells of six would have
cut the threes from 150 to about 40 at no cost in copying, but would have put a lost node's queries on half as many nodes. That effect has not been measured.

## What failed

All on 200 nodes with 640 shards, whose zones of 67, 67 and 66 do not divide evenly.

| | pairs |
| --- | --- |
| any node that lacks replicas comes before the cell; the last ones then pair up across the cluster | 2,072 |
| only a group's first node must lack replicas, and cells are filled in turn; the odd nodes then shift every border | 1,374 |
| only a group's first node must lack replicas | 1,135 |

Growth scatters old windows, since replicas move one at a time. A partition's other replicas follow the first where quotas allow. When 60 nodes with 174 pairs grow to 90, they have
300 to 600 of 4,005, until those windows expire.
