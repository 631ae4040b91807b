# A stamp in one round trip, also for a page of panels

## The problem

On 18 machines that were two thirds idle, a turbine's panel took 22 ms and its stamp 9, where a round trip took 2. A trace of every socket cleared the catalog's leader: it read a request 0.05 ms after its arrival
and answered 0.03 ms later, at the median. One call took 2.3 ms, and a stamp 2.4 times that. So the waits were in series, on the node that asked.

| step of a turbine's panel | round trips before | now | threads woken before | now |
| --- | --- | --- | --- | --- |
| the client's query, and its answer | 1 | 1 | 1 | 1 |
| waiting for the node's request for stamps that has already left | **up to 1** | 0 | | |
| its own request, to the leader and one or two witnesses at once | 1 | 1 | 2 for each call | the same |
| if a witness is late | **10 ms, and 2 more** | 1 more | | |
| the replica's profile, for a third of the new panels | 1 | 1 | 5 | 5 |
| the scan | 1 | 1 | **5** | 3 |
| a write that is stamped and not yet applied, if there is one | what is left of it | the same | | |

Round trips were counted by relays with a round trip of 10 ms. The wake-ups are from reading, and agree with the counts of switches below.

**A page's ten panels come to one node within a millisecond.** The first sent a request for its own stamp. The others might not share it, since it had left before they came, and the queue had one request under way at a time.
So nearly every panel paid two round trips, however low the rate.

A late witness cost more than its asker's 10 ms. The asker then had the leader confirm itself by a fence, and the leader's one task issued no stamp to any node until that was answered. This was found by reading.

## What changed, and why it is safe

No message changed, so nodes of the previous release take part as before. No clock decides anything but whom to ask, and when.

1. **[A queue](../crates/node/src/catalog/batch.rs) has up to four requests under way.** Each still begins after all those whom it serves have arrived, which is all that freshness needs. They may end in any order:
   - A request names a stamp that the watermark table covered when it left, and is sent what is new since. Taking that in only raises bounds, so the order does not matter, and each reply covers its own stamps.
   - The copy of the catalog already took updates from several queues at once.
   - A partition's leader has one request at a time, so its log stays in stamp order.
2. **If a witness is late, [all other voters are asked](../crates/node/src/catalog/term_check.rs),** and the stamp is kept. The rule was always that a majority has seen no later term, each at *some* moment after the request began. A later answer is as good.
   Late is twice the usual time, and at least 2 ms. Those who answered are asked first the next time.
3. **A fence for stamps is [awaited before the request is queued](../crates/node/src/catalog/oracle.rs).** It is still placed after the request has arrived, and counts only in its own term. In any other, the task fences again.
4. **The thread that ends a small scan [writes its reply](../crates/scan/src/route/calls.rs).** To hand it back woke a query thread, and tokio wakes a second whenever one that it has woken finds work.
   A large scan still hands its bytes over, since a thread of a low priority could lose its core while it has the connection locked.

`scripts/stamp-model.py` now gives each queue two requests under way. None of its 1,000 runs has a wrong answer, and each rule that is dropped still gives some. The simulation's storms passed, with and without proxies, and so did two fault runs on six nodes.
With the catalog's leader killed, cut off or slow, fresh reads stalled for 0.9, 0.9 and 1.2 s at the median of three, and before for 1.1, 1.1 and 1.4. The worst was 2.95 s, and before 1.9. That host was overloaded, and the newer build less optimised.

## What it gained

Seven nodes ran `--profile wide --panels varied --turbines 16 --sites 8 --shards 8 --panel-rate 80`, through a relay that delayed what nodes sent each other, but not the clients. Two such clusters ran side by side on three cores of a host with a load of 50,
so waits for a core are in all figures. No checked answer was wrong. Three figures are three seeds.

| ms, at the client | f24d2f5e | with all four |
| --- | --- | --- |
| **a round trip of 10 ms:** a turbine's p50 | 36.2 | **26.0** |
| **of 2 ms:** a turbine's p50 | 13.9, 15.7, 14.9 | **11.7, 13.9, 13.3** |
| its p99 | 66, 106, 70 | 81, 93, 74 |
| writes' p50 | 15.3, 17.2, 19.1 | 15.4, 17.2, 18.8 |
| **of 2 ms, with links that stall** a tenth of the time, and one voter's half of it: a turbine's p50 | 16.1, 17.6, 18.3 | **13.8, 15.2, 15.9** |
| its p99 | 51, 55, 82 | 48, 63, 83 |
| the stamp's p99, in the node | 35, 30, 38 | 26, 25, 27 |
| writes' p99 | 47, 58, 56 | 45, 61, 54 |

**A panel saves one round trip of three. No gain shows in panels' p99, or for writes,** which come one by one. The leader gets a few more requests: the control threads took from 0 to 5% more CPU time.

Each by itself:

| change | measured by | before | after |
| --- | --- | --- | --- |
| 1 | the stamp's p50 at 2 ms, with 1, 4 and 8 requests under way | 5.9 | 3.7, and 3.6 |
| 2 and 3 | not measured apart | | |
| 4 | six nodes with 32 shards and no relay, two seeds: switches of query threads, for each panel | 12.3, 11.9 | 9.2, 9.1 |
| | CPU time of query and scan threads, ms a panel | 2.11, 2.00 | 2.00, 1.92 |
| | `running_ms` at the median | 2.86, 2.54 | 2.64, 2.41 |

## Wrong guesses

- **We first took the arrivals for random,** and kept 0.7 ms between a queue's requests so that a busy node would still share them. Under `pgbench`, whose arrivals are random, several requests under way gained 0.1 ms, and we nearly dropped them.
  The times in `system.queries` showed the pages. For those the gap was the wait, since tokio's timers add up to a millisecond: the stamp's p50 was 3.9 ms with it, and 3.2 without.
  A second request now leaves once its thread has had nothing else to do, so a node that is never idle shares as much as before.
- Having a page's first panel wait for the others in the same way gave 3.1 for 3.2, and would delay every stamp on a busy node.
- **`snapshot_ms` is too low.** A driver that sends `Parse` takes its stamp then, before the query is listed. So half of the benchmark's panels show 0, and their stamp is outside `duration_ms`.

## Not built

| idea | why not |
| --- | --- |
| Scanning while the witnesses answer | They are asked beside the leader, so it saves only the difference between two round trips. And a stamp that then fails has already put its catalog, watermarks and tiles into the node's caches, perhaps from a leader whose disk has gone back. |
| Planning while the stamp comes | It saves one round trip for the 6% of panels that are new, and needs a plan to be made again when the catalog has changed. |
| The leader sending the stamp straight to the replica | It saves half a round trip. But routes and filters depend on the stamp's time and catalog. |
| Granting long replies in advance | Replies over 32 KiB wait a round trip for a grant. By the profile, under a tenth do on one host. |

## What stands in the way

A fresh panel needs its client's round trip, one for its stamp and one for its scan, and now takes those. On quiet machines the rest of the p99 is work: the slowest 1% need 123 ms of CPU at the median, and run for 137.
A page's dear panels all want the same nodes at once. And a partition is divided among threads only by its first price: on a slice with idle cores, three panels of few blocks and many groups took 18 to 26 ms of CPU, and 19 to 33 by the clock.

[What else a panel and a commit cost](outside-the-store.md) is flat.
