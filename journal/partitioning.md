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

## What is left

- Shards are equal in number, not in weight. Sites have 10 to 400 turbines, so hashing leaves some
  shards much heavier than others.
- With fewer shards than nodes there is no full lap, and a node again has only two partners.
- Evening out only moves replicas, and never swaps two. A single node that grows to three keeps the first layout of
  every old partition. New windows are even.
- It chooses greedily. Growing from three nodes to six with 12 shards takes 19 moves where 18 would do.
