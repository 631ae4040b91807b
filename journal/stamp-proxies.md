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
