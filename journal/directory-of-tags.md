# The directory of tags

## The problem

Only `shard_by` and the time picked partitions. So a panel of one turbine, a pattern or a join asked all 64 shards, and two requests in three
found nothing. Over 90 days it asked 5,760 partitions, each of which read its whole dictionary to say so. A directory of each partition's values
mends both, but one that is out of date gives a wrong answer, and every partition of today takes several writes a second.

## Options

Only the last was built. The others fail on paper.

| the directory is | what goes wrong |
| --- | --- |
| absent, and a replica says "nothing" quickly | Always right, but every query still calls every node, and waits for every partition's last write. It rules out 1,000 nodes. |
| good until the partition's next write, which a query's stamp already tells of | It is never good for today. |
| in the catalog, where a write registers its new values first | 40,000 turbines a day go through the one log that all stamps wait for, and to every node. |
| made for sealed partitions only | It does nothing for dashboards. |
| good for a lease | Right only while clocks are. |
| **good until a write that may bring a new value, which the stamp tells of too** | The leader must look at each write's tags. |

A write's request for a stamp carries one more bit, and the catalog's leader keeps a second table of watermarks, which is nearly always still.
A listing is then judged exactly as a replica is: by a threshold. New leaders, forgotten watermarks, pinned snapshots and stamps that were
thrown away needed no new rule.

The bit comes from the leader's *dictionary*. A first design had the leader remember the values that it had announced. But a write can be logged and
then refused, or ignored as a stale retry. Its values would count as announced and be in no listing, and the next write of them would be missed.

A tag that is new in every row would make its partition's listing stale for ever, and the other tags' with it. So a tag with over 16,384 values is not listed,
and stops counting. A dictionary only grows, so the write that crosses the bound is itself marked.

## The model

[`coverage/model.rs`](../crates/catalog/src/coverage/model.rs) runs the real watermarks and the real rule among writes, lagging and restarted replicas,
seals and late rows, restores, changes of leader, recoveries and pinned stamps: 20,000 seeds of 400 steps, with no wrong answer. Each of six rules is then left out in turn,
and the model must find one. Two of them are easy to overlook. After a recovery a listing may have *fewer* values than an earlier snapshot, so both the replica that
lists and the node that prunes must check the barrier.

## From the newest window back

With listings, a search for last values or for distinct tags can stop. An older partition is passed over if every combination of its values of the grouping tags has been found.
That settles a turbine's last reading and the list of sites at the newest window. It does not settle the turbines of one site, since a listing does not say which turbine is at which site.
Listing whole stems would, and was not built.

## Dictionaries

What was left was 10 ms for each dictionary that is read, mostly on what only writes need: a hash of each series, and the way from tags to series. The file now has runs of series,
and each index is made on first use. A ranking sorts the 625 stems by their tags, and the 75,000 series at most three times instead of five.

Sharing a dictionary between a shard's windows was rejected. Series are numbered as they arrive, so two days seldom agree, and the directory needs each partition's own values.
Reading a dictionary still takes time for each series that exists, and not only for those that are named, since blocks are found by dense ranks.

## What each gained

`long_queries` of 360 partitions of 75,000 series, on three nodes just after a restart. CPU-ms of four runs with other constants; the host was crowded.

| query | before (9b22ba1) | with the directory and the search | and with light dictionaries |
| --- | --- | --- | --- |
| the turbines of a site | | 2,064, 18, 22, 13 | 464, 24, 35, 28 |
| the list of sites | | 4,590, 30, 11, 11 | 43, 25, 12, 24 |
| a turbine's sensors | 2,900 to 4,300 | 30, 14, 12, 12 | 19, 13, 14, 16 |
| a turbine's last reading | 2,800 to 5,700 | 213, 196, 71, 13 | 377, 35, 15, 15 |
| a series by day | 2,900 to 3,600 | 851, 132, 105, 43 | 101, 35, 29, 49 |
| the same, naming its site | | 3,726, 3,014, 1,781, 1,115 | 333, 30, 35, 26 |
| a sensor by day | 3,800 to 4,600 | 4,183, 3,921, 3,635, 3,769 | 826, 580, 375, 348 |

The last column also has the listing of sealed partitions ahead of need. The case still falls short of its 100 ms in two first runs, which waited 267 and 199 ms at a load of 226 on 32 cores.
The first lists all 360 partitions as well. The second was not explained. The full 5,760 partitions were not tried.

On dashboards, see [fixed-costs.md](fixed-costs.md).
