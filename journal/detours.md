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
home counts eight times, for hedges and for stepping round a lagging replica too, and a queue is no reason to go to a replica that is over twice as dear. Home is chosen as on an idle
cluster, over 32 refreshes.

Forbidding all detours in a busy cluster was rejected without a trial: a node that is paused or far behind must still be left. The weights are judgements, and were not tuned.
