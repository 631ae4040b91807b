# Detours in a busy cluster

## The problem

The whole fleet on 32 cores collapsed from a cold start: 38% of the panels were missed. In `system.queries`, over a third of the replicas'
time went to panels of one sensor that were read from `by_time` or `by_region`, at 3 to 16 times the blocks. Those reads also filled a second
set of tiles, and pushed out the first.

The router was meant to prevent that. A saturated node priced other replicas as cold, and counted a quarter of any lateness. Four things undid it:

1. **Each partition weighed the whole wait against its own price.** A scan of 64 shards has eleven on each node. Each found that 30 ms elsewhere beats
   waiting for 100, and together they did 330 ms of work to save those 100. With the few shards of earlier runs, that hardly showed.
2. **Saturation was sampled.** It is true only while a queue is not empty, so between bursts the node routed as if it were idle.
3. **Waits for a queue were never discounted,** only lateness was.
4. **Pricing the best layout as wholly cold kept a panel away from it.** After one detour the worse layout was the warm one, and stayed home.

## The design

[`rank.rs`](../crates/router/src/rank.rs) multiplies prices by the scan's partitions for each node. A cluster is busy for two seconds after it was seen to be. Then work away from
home counts eight times, for hedges and for stepping round a lagging replica too. At first a queue could still send a scan to a replica that was up to twice as dear. Home is chosen as on an idle
cluster, over 32 refreshes.

That was not enough: mixed layouts still had half of the replicas' time in a later run, mostly for regions and models. With `fewest_blocks` and twice the memory, the same program missed only 1.8%. Five more causes were found by reading.

- A node that had a chart's finished buckets took *every* replica for warm, so a detour looked 64 times cheaper than it was. Now only the one that answered is.
- A first sight waited only a few milliseconds for the slower quotes, and a replica without one comes last. A busy node now waits up to 150 ms, and a witness's missing quote is filled in from the others.
- The vector engine made nearly every partition's price "small", and for those the warm replica had no advantage. Smallness is now that of the node's whole share, and a quarter as much.
  Giving small warm ones a quarter off was tried too. Then a replica that had recovered never got its scans back from an equal one, which a test showed.
- Where summaries answer, all layouts cost about the same, and a tie went to `by_time`. Its edges then cost several times as much at each refresh. Far fewer blocks now win a near tie.
- Lateness of tens of milliseconds is usual when all are busy. Queues, and lag or lateness of up to 150 ms, then move nothing.

Saturation is a late sign: at four fifths of the cores no queue is long, yet replies are often late. So detours also have an allowance, as hedges do, and a node that has spent it routes as if the cluster were busy.

Forbidding all detours in a busy cluster was rejected without a trial: a node that is paused or far behind must still be left. The weights are judgements, and were not tuned.

## The second round

We set out to remember each panel's route, so that a refresh would rank nothing. The profile said not to: routing took 0.2 of 26 cores, quotes 0.15, and probes and hedges 0.07. Quotes are now only renewed a fifth as often.

Queries that read more than one layout had 4% of the replicas' time in one run of the whole fleet, and 24% in the next, where nodes were short of memory. Whole pages left one node together. These were found by reading, and not measured apart:

| cause | change |
| --- | --- |
| A detour was charged 10 ms at most, so the allowance bounded their number and not their work. | 10 ms for each thread |
| In a busy cluster, lateness of half a second moved scans of 35 ms. | Their work was counted 32 times. That went back to 8: it showed no gain, and kept scans at a replica that was stuck for half a second. |
| A page that began in the wrong layout stayed, unless the right one was three times better. | one and a half times |
| A replica that was behind, as all are in an election, was shunned for 2 s at any price. | until a probe finds it prompt |
| In a scan without witnesses, a late quote lost a replica its turn. | In a busy cluster, another of its layout speaks for it. |
| Waits of 8 ms are usual under load. | 20 ms are tolerated. |

The share was then 12% and 10% in two runs, and 7% in the last run before, so **these runs show no gain by that measure.** Some of it is right: a large partition and a small one can have different best layouts.

**Load was uneven.** One node was the slowest for 70% of the wide panels. A table's first window is placed without weights, and that node had 1.3 times the mean of the `by_sensor` rows, which take 87% of the scans' time. No route mends that, since
another layout costs five to eight times as much. Once young windows exchanged layouts, the nodes' CPU time went from 108 to 136 seconds to 108 to 116.

The prices were not fitted again. Before the engine changed further, 93% of 91 first sights and 96% of scans went within 10% of the cheapest layout, at 1.03 and 1.04 times its cost. On the newer engine it was 98% and 97% of 88, at 1.03 and 1.08. Each is one run of `routing`, on two partitions of full size.
