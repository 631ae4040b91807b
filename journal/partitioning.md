# Partitioning

## The problem

One Raft log cannot take 4.8 million rows a second, and one replica cannot hold 37 trillion. The unit
that we cut the data into is also the unit of replication, of routing, of retention and of rebuilding,
so the choice has to serve all four.

## Options

These were weighed by arithmetic at Kestrel's size (40,000 turbines, 400 sites, 90 days). Only the
last was built.

| a partition is | logs that take writes | a site's panel fences | retention | why not |
| --- | --- | --- | --- | --- |
| a range of the key | depends on the order | depends on the order | deletes rows | There are three orders. A range in one is scattered in the other two, and replicas must hold the same rows. |
| a time window | 1 | 1 | drops partitions | All writes go through one leader. |
| a hash shard, for ever | 64 | 1 | deletes rows | Each grows to 580 billion rows, so a rebuild is a few huge copies. New nodes get work only by moving old data. |
| **a hash shard for one window** | 64 to 128 | 1 or 2 | drops partitions | 5,760 groups, nearly all idle, which must learn to sleep. |

A key has one partition for ever, because `shard_by` names only key columns and a window's shard count
never changes. That is what lets a replica resolve a replacement without asking anyone.

## Windows open when they are written to

Creating partitions with the table would need 90 days of empty groups for a backfill that may never
come, and has no answer for a table without retention. So the first write to a window opens all its
shards, with one change to the catalog.

The next window is opened ahead, so that midnight costs nothing. The first plan gave that job to the
catalog's leader: "if the present window exists and is about to end, open the next". That never stops.
Once a table has been written to, each window begets another, and an abandoned table with one-minute
windows would fill the catalog in days. Writers do it instead: a write to the present window, near its
end, opens the next.

A statement whose rows would need more partitions than the cluster has room for is refused before it
opens any. Otherwise one file with wrong dates would use up the room for everyone.

## Placement

If 80% of queries want one layout, routing cannot help much: the other two replicas are some twenty
times slower at them. What helps is that every node holds an equal share of *each layout* among the
partitions being read, which are those of the newest window.

- **Greedy** (each replica to the node with the fewest of that layout) can corner itself: the last
  shard may find that its three best nodes are one node.
- **A ring with fixed distances** is even, but a node then shares partitions with only a few others.
  On six nodes, nodes 1, 3 and 5 would hold the same data, and losing one would load only two.
- **A ring whose distances change with each lap** was chosen. A full lap gives each node one replica of
  each layout and one lead, whatever the distances are.

`cargo test -p trefoil-catalog placement` checks every cluster of 3 to 13 nodes with 1 to 39 shards: no
node is more than one ahead of another in leads or in any layout.

## Large sites

Sites have 10 to 400 turbines, and a hash puts large ones together as often as apart. Placement can give a node one heavy and one light shard, but only while it has several. On 192 machines with 64 shards
each has one replica, and the heaviest shard sets the pace of the cluster. More shards make it worse.

| option | verdict |
| --- | --- |
| `shard_by = 'site, turbine'` | It is even, and always was possible. But every site's panel then asks every shard, and every site's batch is a write to each. |
| Split a busy partition while it is open | A key would change its partition, and a replica could no longer replace a row without asking another. Not built. |
| Hash sites into many slots, and deal the slots out for each window | As even as the next option, but the catalog would hold thousands of slots for every window, and it cannot split a site. Not built. |
| **List the exceptions for each window** | Built. The hash decides, except for the large keys that a window's map names. |

When a window is planned, each partition of the window before names its 16 largest keys. It counts their series, since rows are not counted by key. The keys are placed from the largest down, and each stays where
the hash puts it unless that shard would be over a tenth heavier than the mean. A map never changes, so a key still has one partition for ever.

A site that is larger than a shard's share has to be split, and then its batch is no longer one write that is all or nothing. Clients may rely on that, as our own benchmark's checker does. So splitting
is done only for a table that names `split_by`, while moving a whole site needs nobody's consent.

These are the heaviest shard's rows over the mean, **worked out** by the real code for 20 fleets of 400 sites, as the mean and the worst of them:

| shards | by the hash alone | with the map | with `split_by` too |
| --- | --- | --- | --- |
| 16 | 1.54, 1.80 | 1.10, 1.13 | |
| 64 | 2.51, 3.20 | 1.10, 1.10 | |
| 256 | 5.82, 7.33 | 2.41, 2.41 | 1.10, 1.10 |

    cargo test -p trefoil-catalog assignment -- --nocapture

## What is left

- A table's first window has no weights, so its shards are as uneven as the hash makes them. The benchmark's short runs have only that window.
- Weights are of rows. A small site that everybody looks at is left to the router, which has three replicas to spread it over.
- Evening out only moves replicas, and never swaps two. A single node that grows to three keeps the first layout of
  every old partition. New windows are even.
- It chooses greedily, so a few moves in a hundred [may be needless](rebuilding.md#evening-out-without-needless-moves).
