# What a small fresh query pays besides planning and scanning

## The problem

With the scanning and the planning gone, a panel should cost about half a millisecond. A query of a
table of 72 rows cost 5 ms of CPU for one shard and 12 ms for twelve, where `SELECT 1` cost 1 ms.

```sh
cargo build --release && scripts/round-trips.py --rates 300 1200 10000
```

The script sends four kinds of query to six nodes, under 72 writes a second: `none` (`SELECT 1`), `stamp`
(only that), `one` shard and `all` twelve. A profile of it was flat, except for the kernel's going to sleep and
waking up. An idle cluster used 185 ms of CPU a second for 1,650 context switches: **a wake-up cost about
0.1 ms, with the cold caches that follow it, which is more than anything that the thread then did.** So the
thing to count is messages, and the threads that each one wakes.

Every figure here is from one virtual machine of 32 cores that other work kept at a load of 50 to 120. Times
are too high, and moved by half between runs. So versions were run at the same moment, side by side, and
the counts of switches are the better guide. Costs are net of the writes', whose wake-ups a query may share.

## What each step was worth

At 300 queries a second, summed over the nodes. Each row includes those above it.

| | CPU in ms: `none` | `stamp` | `one` | `all` | switches: `stamp` | `one` | `all` | median wait in ms: `one` | `all` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a stamp and a fence for each query, over HTTP/2 (`8340a9a`) | 1.1 | 2.1 | 5.2 | 12.3 | 32 | 59 | 133 | 5.6 | 5.5 |
| a ledger in place of fences (`dc0fed8`) | 0.7 | 1.7 | 4.2 | 8.1 | 32 | 41 | 57 | 4.6 | 4.1 |
| frames that senders write themselves (`d0504e4`) | 0.8 | 1.5 | 2.6 | 5.3 | 21 | 20 | 33 | 3.6 | 3.3 |
| witnesses (`52a6b45`) | 0.9 | 1.3 | 2.3 | 4.6 | 8 | 6 | 21 | 3.0 | 2.8 |

All four still plan every query, on the gateway and again on each replica. `none` shows what the least of
that costs, and how noisy the figures are, since no step touched it.

The cost falls as the rate rises, since one wake-up then serves several queries. With plans cached (`bf603ea`), at a load
of over 100:

| queries a second | `stamp`: CPU | switches | `one`: CPU | switches | median wait |
| --- | --- | --- | --- | --- | --- |
| 300 | 1.6 ms | 8.0 | 1.7 ms | 15.8 | 2.1 ms |
| 1,200 | 1.1 ms | 6.5 | 1.3 ms | 13.4 | 2.6 ms |
| 10,000 offered: 5,800 and 6,900 reached | 0.47 ms | 1.5 | 0.47 ms | 3.3 | 13 ms |

So half a millisecond was reached only near saturation. In a profile of `shard`'s query threads, writing to sockets was
under a tenth, sending rows to the client 3%, and the store's aggregating over a third.

Messages between nodes, for a query of one shard with five voters, and for one of all twelve:

| | stamp | fences | read | round trips in turn |
| --- | --- | --- | --- | --- |
| before | 10 | 6, or up to 60 | 2, or 10 | 5 |
| now | 4 (6 from a node that is no voter; 2 with three voters) | 0 | 2, or 10 | 2 |

## No fence: the ledger

The first ideas were to share fences: among the queries that began before one was asked for, and among the
groups that two nodes have in common. But a node sends each partition only a few queries a second, so there
is little to share without making queries wait. Neither was built.

A fence answers one question: which is the last write that this query must see? **The catalog's leader already
knows, since it stamped that write.** So it keeps a [ledger](../crates/catalog/src/watermarks.rs) of the last stamp that it
gave each partition, and a query's stamp comes with whatever is new in it. A replica
[answers](../crates/node/src/replica/threshold.rs) once it has applied a write stamped at or above that.

Why this is safe, with no clock:

1. One task issues a term's stamps in order, and notes each write's as it does. So when it issues T, the ledger
   bounds every write of this term below T.
2. A new leader's ledger begins with a floor at the old ceiling, which bounds all earlier terms, even a stamp
   that a deposed leader has yet to hand out. A ledger that is full forgets by raising its floor.
3. A partition's log is in stamp order, across terms too. A replica that has applied a write at or above the
   bound has therefore applied every write at or below it that will ever commit.
4. A stamp may be thrown away, and a floor is no write at all. A replica that sees no such write (at once for a
   floor, after 20 ms otherwise) has a fence placed, as the gateway used to. The query had its stamp before that,
   so the old rule holds. The 20 ms decide only how soon the work is done twice.
5. A fence is good for every stamp issued before it was placed, so the replica remembers it with the highest bound
   that had reached it by then. An idle partition is fenced once for each leader of the catalog.

A reply names at most 1,024 partitions, and usually the few that were written since that node last asked. Where more
than that take writes between two of a node's queries, the rest are fenced as before. That was not measured.

**It changed what a lost leader costs.** A query needs a partition's leader only if a write was under way there.
With that leader killed, fresh reads stalled for 0.13, 0.20, 0.66 and 0.91 s, while writes waited about 0.9 s each time
for the election (`cargo xtask stalls`, whose clients write without pause). And the last replica of three can answer, if it has the last write. A test had demanded that
it refuse. It now demands the right rows or a refusal, and two new ones pin when each must happen.

**A wrong guess:** that the queries of one batch could as well share one stamp. No answer would have differed, but
the simulation checks that no stamp is given twice, and sharing saved nothing. Each has its own.

## One round trip for a stamp: witnesses

The leader used to confirm each batch with all its voters, through the log's driver: four messages out and four
back, each passing three threads. But what makes a stamp fresh is only that no later leader had been elected
when the request *began*. Such a leader would have had a majority's votes. So it is enough that a majority has
seen no later term, each at some moment after that, whoever asks them.

The asker now [does](../crates/node/src/catalog/term_check.rs), while it asks the leader, and asks no more than it needs:

- The leader counts, and so does the asker if it is a voter. The voters are those that the leader names with its
  term, after the request has reached it, just as when it counted them itself.
- A witness reads its term from its member's status, which shows a term before any vote in it leaves. One that is in
  doubt about its disk says nothing.
- A stamp without its witnesses is thrown away. After 10 ms the leader is asked again, to confirm in the old way, and
  other witnesses are tried next time. So a slow voter costs 10 ms once, and a node that reaches only the leader
  still gets its stamps.
- A write's stamp may come from a leader that was replaced meanwhile, as it could before. That write was waiting
  for its stamp before the successor issued any, so every fence for a later query waits for it.

The catalog's leader now takes one message and sends one for each request, however many nodes there are. In a large cluster that was
still too many, and [proxies](stamp-proxies.md) now gather them.

## The connection

Through tonic, a call passed a buffer's task, a connection's task and a stream's task at each end. In
[`wire`](../crates/wire/src), whoever has a frame writes it to the socket, and the reply is read by the threads that
wait for it. `strace` shows a warm panel of one shard making four writes and four reads on its gateway, on one thread.
Only the stages of large queries still speak gRPC. `wire` takes any pair of halves, so TLS would be a change to the
two places in `node/src/net` that open and accept a connection.

Three more wake-ups showed in `strace`, each of a thread that then had nothing to do:

- `FuturesUnordered` yields after each pass, and tokio wakes a second thread for a task that yields.
- Each of the log's small packets woke a control thread only to wake the driver, which now reads them itself.
- With two control threads, a wake-up from outside woke both. There is now one.

On `shard` (`--history 2m`, side by side), these took the nodes from 12,400 switches a second to 9,600. They
saved only 5% of the nodes' CPU, much less than we had expected, and the waits were the same.
They were kept also because an election no longer depends on any thread but the driver's.

## Writes must not queue behind panels

Reading a query's stamp on the query threads saves two wake-ups. But a write began with such a stamp too, and its door
ran on those threads, so once panels saturated them each of its steps waited its turn. The Flight SQL door now has threads of its
own, from which statements move to the query threads, and a write's first stamp is fetched by the control thread.

On `shard` with 4,000 panels a second, and all six nodes on four cores that other work was using too, in this order:

| | writes' p50 | p99 | the host's load |
| --- | --- | --- | --- |
| on the query threads | 103 ms | 494 ms | 91 |
| on their own | 49 ms | 237 ms | 181 |
| on the query threads | 962 ms | 3,371 ms | 215 |
| on their own | 43 ms | 128 ms | 200 |

`INSERT` and `COPY` through the PostgreSQL door still share the query threads, since one connection may send both kinds.

## Idle nodes

Every node pinged each peer that it used five times a second, and the catalog's leader used them all. But a reply
shows as well as a ping does that a peer is there. A peer is now pinged within 0.2 s only if it owes a reply or is
suspect, and otherwise once a second. One that dies while nothing is asked of it is noticed up to 0.8 s later.

| 100 nodes, 64 sealed partitions, no clients | the catalog's leader | the median node |
| --- | --- | --- |
| `8340a9a` | 16.2% of a core, 1,510 switches/s | 1.28%, 148 |
| now | 3.5%, 344 | 0.45%, 76 |

These two ran one after the other. The leader's cost still grows with the nodes, at two pings a second for each,
and would be about a third of a core at 1,000. That is extrapolated.

**A mistake:** at first every failed ping renewed all of a peer's connections, the log's too. A peer that takes over a
second to accept one is then never reached, and is sent more and more of them. That probably helped a fault test on six
nodes to end in `NoRecovery`, when its proxy, for which each connection is dear, fell behind for good. The log's are again renewed only when
the peer is back, or when they have been silent for five seconds themselves.

## Not done

- **Gathering queries for a moment, to share a stamp.** At 200 queries a second on a node, a millisecond's wait would
  save about one stamp in six, and add a timer's wake-up to each. Those that arrive during a request share the next.
- **Not asking the nodes that cannot hold a tag.** Only a replica knows whether a write brought a new series.
- **A write's own wake-ups.** A small write costs about 4 ms on this machine, in some 95 switches: two stamps, the check
  for a majority, three fsyncs, and three threads that apply. Without the check, a write just after the loss of a
  majority would end as unknown instead of refused, so it stays. [Later](ingest.md#a-second-at-a-time), a third of a write's wake-ups were removed.
