# The limit on replicas

## The problem

A node could hold 4,096 replicas. The limit was not documented, and was found only when a window failed to open. One statement with wrongly dated rows
could use it up, after which no table could open its next window, and `status` said healthy. A table with hourly windows and 8 shards would have reached it on its
22nd day. The number dated from when every replica had a ticking Raft group, before [sealing](sealing.md).

## What a replica costs

`tests/measure/replicas.py` fills a table a window at a time, with a few rows in each partition, and waits until all are sealed and unloaded. These are
one node's figures, from the `checked` profile on a shared 32-core VM. The memory is reliable, and the CPU times are good to perhaps a third.

| | replicas | memory | idle, of a core | CPU for one change of the catalog | CPU for a restart |
| --- | ---: | ---: | ---: | ---: | ---: |
| three nodes, at first | 0 | 70 MiB | 1.4% | 8 ms | |
| | 4,096 | 436 MiB | 2.1% | 87 ms | |
| | 16,384 | 1,435 MiB | 5.0% | 280 to 460 ms | 14 s |
| one node, looking only at what changed | 16,384 | 1,387 MiB | 1.1% | 52 ms | |
| | 58,880 | 4,754 MiB | 2.4% | 150 to 235 ms | 48 s |

So a sealed replica takes 80 to 90 KB and no open file. One with many segments has a longer manifest, which was not measured.

We had guessed that memory was the only cost. But on every change of the catalog, a node went through all its replicas, twice listed their folders, and did so on
the threads that stamp writes. The sealer and the steward did the like on timers. Copies of the catalog share the tables and windows that did not change, so
all three now compare pointers and look only at the rest. What remains is mostly planning repairs on the catalog's leader and saving the catalog, on other threads. That was seen in a profile
from before the change, and the rows above are not a like-for-like comparison, since one node has no peers to hear from.

With 58,880 replicas on one node, `trefoil status` took 2.5 s and `GET /ready` 0.7 s, because each has every replica report. That, and the restart, are why the
default stops at 65,536 however much memory there is. Going much further needs sealed replicas that have no tasks and no Raft member until they are used.

## Who gets the room

| option | why not, or why |
| --- | --- |
| Only raise the limit. | Wrong dates fill any limit. One row for each day of a few centuries is a small statement. |
| A fixed quota for each table. | Either it is too small for the one large table that most clusters have, or a few tables exceed the node. |
| Refuse rows older than some age. | Loading history is a proper use, and a table without a retention promises to take it. |
| **Tables claim what their retention needs, and the rest is shared out by purpose.** | A table that was accepted always has its room, and wrong dates are refused first. |

[docs/sizing.md](../docs/sizing.md#room-for-replicas) has the thresholds. The trash counts against no claim, and is purged when its room is needed.

Replicas that are not sealed do cost processor time, so at first the old number stayed as a limit on one table's unsealed replicas (447e7c2). That refused a month of hourly
history that was loaded quickly, which is the very case to be allowed, and a late row could reopen any number of partitions anyway. Now a crowded node seals sooner instead.
On three nodes with the default settings, 89 days of hourly windows with 8 shards then loaded in 74 s, 59 of those days in one `COPY`. That made 17,088 partitions. No
write of a live table beside it failed. Their median wait rose from 12 to about 50 ms and the longest was 1.2 s, on a machine that was overloaded by other work.

`tests/cluster/test_replica_limit.py` fills a table with wrong dates up to the old limit and up to a lowered new one, and then writes current rows to that table and another.
On the server as it was before, those writes fail.
