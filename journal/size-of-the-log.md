# Why the log outgrew `wal_size`

## The problem

Four disks of 600 MB and two of 200 were filled to half, and the load ended with `53100`. Placement was the first suspect, and was innocent: each node's replicas were in proportion to its disk.
But with a `wal_size` of 16 MiB, one small node's log grew to 124 MiB, and fell only after 55 s. The other small node's stayed under 47.

## What was tried

| change | largest log on the first node, MiB | the load |
| --- | --- | --- |
| none | 124 | refused, in both runs |
| free moved entries by their bytes | 117 | ended just in time, with the disks 78% full |
| and save the catalog when it holds up a purge | 39 | ended, with the disks 53% full |

**The first guess was wrong, but a bug too.** raft-engine moves what is still needed out of old files, and cleans up those second files once 60% of the *items* in them are dead. Each quiet group has two or three small records there, which live for ever.
So a few large dead entries are never freed. They are now rewritten whenever their files have doubled, which bounds them by twice the most that was needed, and copies each byte at most twice on average.
Setting the engine's ratio to zero needed no code, but would have rewritten the whole tail that is kept for an absent node at every purge.

**The cause** showed in the difference between the two nodes: only one voted in the catalog. A purge asks the groups that have many entries in old files to release them, and moves them itself only after nine purges, which is 50 s.
Replicas answered by flushing. The catalog ignored it, and was saved every thousand entries. So a few kilobytes kept 50 s of all the node's writes. It is now saved when asked.

## The distance to the limit

A purge runs every 5 s, and deletes what the one before has asked for. So the log still peaks at `wal_size` plus up to 10 s of writes. Files also end only after a whole batch, which matters when they are as small as here.
