# One COPY over many partitions ended every node, and again at each restart

An independent test of overload found it.

**How it showed.** Three nodes of 512 MiB were sent one `COPY` of 100 days in 8 shards, with 1.6 MB for each of 800 partitions. It was acknowledged, and within seconds all three passed 1,024 MiB, where a container kills them.
The commit was in their logs, so each restart ended the same way. Small `COPY`s of 1,500 columns over as many partitions reached 850 MiB.

**The causes.** There were three, and each hid the next.

1. Nothing bounded the sum of the memtables. A replica applied whenever its own was not full, so an empty one always took its next entry, however small its share had become. A commit gives all of them an entry at once.
2. Packed chunks were bounded by having a replica settle its own before it packed more. One that is written once has none to settle, so each kept its first pack for a minute.
3. A scan took the view of each replica as that reached its threshold, and held it until the last had. A view keeps its memtable, so a query just after the commit gathered all the rows that the flushes were freeing. With only the first two mended, a lone node still died of a `count(*)`.

**The fix.** A replica takes room from [one account](../../memtable-account.md) before it applies rows. Once packed chunks take half as much again as their limit, memtables are flushed to segments instead, and beyond twice the limit, as after a start, all are settled at once.
A scan that must wait holds only a few views meanwhile, and takes the others again at the end, as it already did for series. The directory of tags holds none.

**The tests.** `tests/memory/test_many_partitions.py` has one for the commit with a hung flush and queries while it is being applied, one for the packs, and one that starts on the folder of a killed a8b54d98. The account has unit tests.

**The cost.** Such a commit is applied at the pace of the node's flushes, and its queries wait for that. On a crowded host, the first `count(*)` after the `COPY` above took 34 s, and no node passed 271 MiB. A small writer and reader beside it waited 0.3 s at most.

**Still open.** A transaction that reads its own rows in so many partitions makes a branch of each, and those are not in the account.
