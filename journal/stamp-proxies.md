# Taking the catalog's leader off the path of each request

## The problem

Every fresh query needs a stamp from the catalog's leader, and every write needs two. A node shares one request among those
that arrive while another is under way, but in a large cluster each node has only a few requests a second, and shares nothing.
On 192 one-core machines the leader's machine was 95% busy and the median one 27%, and a bare `SELECT trefoil_snapshot()` took
80 to 150 ms at p99. The leader's load grew with the whole cluster's requests, so no larger cluster could have worked.

## The design

A cluster of more than 32 nodes is divided into groups, by zone where it has zones, and one node of each group is its *proxy*.
A proxy gathers its group's requests, asks once for them all, and divides the stamps that it gets. With more than eight
proxies, they have proxies in turn. A proxy pauses between its requests, for 2 ms times the number of proxies that ask the same
node. So the leader, and any proxy of a higher tier, gets at most 500 requests a second whatever the cluster does, and a proxy of the
first tier gets only its own group's. [`proxies.rs`](../crates/catalog/src/proxies.rs) works the tree out, and
[`batch.rs`](../crates/node/src/catalog/batch.rs) runs it. A cluster of up to 32 nodes has no proxies and no pauses.

| nodes | proxies in each tier | what the pauses add to a stamp: mean, most (worked out) |
| --- | --- | --- |
| 48 | 2 | 2 ms, 4 ms |
| 192 | 6 | 6 ms, 12 ms |
| 1,000 | 32, 4 | 12 ms, 24 ms |

It needs no new rule. A node already never shared a request that had left before the sharer arrived. A proxy is the same queue
with other nodes in it, so its request begins after theirs, and a stamp that is fresh for it is fresh for them. It passes on what each
asker lacks of the catalog and of the ledger, from its own copies. Only the proxy that asks the leader needs witnesses.

A proxy keeps nothing, and is not elected. If one takes 40 ms longer than its pauses explain, the next node of the group is asked
too, and is asked first for a second if it was the quicker. After 0.8 s the leader is asked directly as well. Stamps that
arrive second are thrown away, which was always allowed.

**The ledger** in a reply names the partitions that were written since that node last asked, which in a large cluster is most
of the open ones. Ids and stamps are now sent as differences, which takes 4 bytes for each in place of 11, and at most about 4 KiB in
a reply. Those bytes also leave from the proxies now, and the leader sends each proxy only what is new in the last few milliseconds.

## The model

    scripts/stamp-model.py     # about a minute

It has two tiers of proxies, requests that go to two of them at once, leaders that do not know of their successors, and a table
that gains windows. Each row is 1,000 random interleavings with about 24,000 answers.

| | runs with a wrong answer |
| --- | --- |
| proxies | **0** |
| a request shares one that has already left | 14 |
| nobody confirms the leader | 882 |
| a proxy does not pass on the ledger | 988 |
| or only not its floor | 14 |
| or not the catalog | 700 |
| *no stamp for a query of one shard* | 736 |
| *the same, with the latest catalog for free* | 630 |

We expected a sixth rule, that a proxy divides the stamps in the order in which it asked for them. The model never failed without it, and
we took it out: with one write at a time in a partition, a wrong bound there only costs a fence. The server keeps the order all the same.

## A design that was not built: no stamp for a query of one shard

Most panels read one site, so the partition's own leader could give them a fence and nobody need ask the catalog. The model's
last two rows are that design, and it breaks the promises in two ways that have nothing to do with the partition's log.

- **Which partitions a query reads is a fact of the catalog.** A panel of "the last five minutes" also covers any later window. If
  another node has just opened one and had a write acknowledged there, a node with an old catalog misses it. A dropped table is
  the same case. Only the catalog's majority knows, unless every change of the catalog first went through the log of each open partition, and then
  one partition without a majority would stop all changes.
- **`now()` is the stamp's time, and the panel's window is cut by it.** Without a stamp it must come from somewhere else, and then
  it can be earlier than that of a query which has already ended. Handing the model the catalog for free leaves that failure.

It would also have bounded nothing. Writes and fleet-wide panels would still have gone to the leader one by one, and writes are
about two fifths of the requests at `wide`.

## The simulation

    TREFOIL_SEEDS=0..3000 cargo test --release -p trefoil-node simulation::proxies -- --nocapture

The usual storms run again with groups of two, which gives three or four nodes one tier of proxies and five nodes two. 3,000 seeds passed, with some 720,000 requests to
proxies. Each of a proxy's duties was then dropped in turn, in a scratch copy of ed9563a, for the 60 seeds that CI runs:

| a proxy | seeds that failed | mostly as |
| --- | --- | --- |
| lets a request share one that has left | 7 | stamps went back |
| does not pass on the ledger | 52 | a missed write |
| does not pass on the catalog | 3 | a missed write |
| does not say which partitions its stamps for writes are for | 58 | a missed write |
| takes its ledger for current after a batch of writes alone | 48 | a missed write |
| gives everybody the first stamp of the batch | 51 | a stamp issued twice |

## Three designs on real machines

The second design is FoundationDB's: the voters hold no replicas and take no clients, and the four that do not lead are the proxies, without pauses. It was added in a397023
and removed in 9a60729.

Each ran once, for 45 s after 15 s of warming up, on 45 one-core VMs with the full 1,200 panels and 400 writes a second of `wide`, but only 2,000 turbines. `--stamp-group 8` gave the six
proxies that 192 nodes have, and `--stamp-group 1000` none. No answer that was checked was wrong.

    scripts/machines.py drive ... -- --scenario steady --turbines 2000 --sites 400 --shards 14 --panel-rate 1200 --analyst-rate 1 --history 1m --warmup 15s --duration 45s

| | no proxies | **proxies on ordinary nodes** | bare voters as proxies |
| --- | --- | --- | --- |
| requests for stamps at the leader, in the whole run | 53,091 | **24,200** | 54,584 |
| at the busiest proxy | | 13,690 | 17,254 |
| the leader's machine, where the median is about 50% busy | 67%, the busiest | not the busiest, which had 64% | not recorded |
| TCP segments that it sent a second, where the median is 5,600 | 12,400 | 8,100 | not recorded |
| a site's panel: p50, p99 in ms | 36, 266 | 41, 201 | 22, 878 |
| all panels: p99 in the last 10 s | 89 | 108 | 92 |
| writes: p50, p99 | 27, 144 | 34, 136 | 19, 75 |

Read these with care. All three refused some panels in their first 10 s, while their caches were cold, and that decides the p99 of the whole run. The third ran some minutes before the others,
and the VMs' speed varies. Counts can be trusted more than waits. The 45 nodes also shared requests among themselves more than 192 would, so the leader was never saturated, and **the gain at
192 machines is not shown by this run**.

The pauses cost what was worked out, about 5 ms a stamp. Bare voters had the best median, probably because nothing else runs where stamps pass. We kept the first design because only it has a bound: with bare voters the leader
got as many requests as with no proxies, and each of four machines takes a quarter of all that the cluster asks. They also take five machines out of service, which makes the others uneven
when there is one replica for each machine.

Not done: the two designs combine. Keeping replicas off the voters and the proxies of a very large cluster would keep the bound, and might give the better median too.

## What still grows

The leader pings every node once a second, and every node has a standing request for changes of the catalog, which is answered at most 500 times a second in all. Neither depends on the
clients' requests. If clients crowd onto the nodes of one group, that group's proxy takes all their requests, though each node has only two under way at a time.

## Small clusters

`scripts/round-trips.py --rates 1200 --kinds none stamp` ran twice on each version, on six nodes on one quiet VM. A stamp cost 217 and 137 µs of CPU more than `SELECT 1` before, and 233 and 136 µs after, in
the same six context switches. The script's writes cost 2 to 5% more, in a build that had also gained metrics.

## Shorter pauses

A site's panel took 17 ms on 240 nodes, and 0.6 ms on 12. A proxy paused after every request, even its only one. Now it pauses only when it is over 20 ms ahead of its mean rate, and that rate is eight times
higher. The leader's bound is 4,000 requests a second. Each proxy has one under way at a time, so that is less than 32 nodes without proxies can already ask of it.

`SELECT trefoil_snapshot()` from one client, on a host with a load of about 50, in one run each. Medians, in ms:

| | six nodes | 40 nodes with `--stamp-group 8`, so five proxies | more |
| --- | --- | --- | --- |
| one after another: e671b24 | 2.7 | 10.9 | 8.2 |
| now | 1.4 | 4.4 | 3.0 |
| 5 ms apart: e671b24 | 3.9 | 6.1 | 2.2 |
| now | 3.2 | 4.9 | 1.7 |

What is left is the proxy's own round trip, on a busy host. By arithmetic, a proxy of 240 or of 1,000 nodes now adds nothing below 500 requests a second, and 1 ms on average above that. A site's panel [has since taken](scale.md#a-second-look) 0.7 to 0.8 ms on six nodes, 1.9 on 240 and 1.7 on 1,000.

A queue has [since](stamps-in-one-trip.md) had up to four requests under way. A proxy's pauses, and so the leader's bound, are the same.
