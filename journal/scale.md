# A thousand nodes

Nobody had run more than a dozen. The aim was 1,000 processes on one host with 5,760 partitions, an idle node under
60 MiB and 1% of a core, the catalog's leader under one core, and nothing that grows with the square of the cluster.

    cargo xtask scale --nodes 1000 --favour-voters --save figures.json    # --help lists the steps
    cargo xtask scale --nodes 6 --shards 12 --seconds 5 --panels 100 fill grow
    scripts/scale-plot.py figures.json scale.svg

**The host was shared and overloaded throughout**, with these runs at the lowest priority: they got between one and
eight cores. CPU time, memory and counts can be trusted. Waits and rates say more about the host than about Trefoil, and
each figure is from one run. The server was a release build of 2979a72, the data was in tmpfs, partitions sealed after 3 s
and nodes were replaced after 15 s. `--favour-voters` lowers the priority of all but the catalog's voters, which would
otherwise have one share of the host in a thousand each.

## What broke, in order

**The host.** It has 32,768 thread ids, and `up` gave each node at least four threads in each pool: some 40 a node, with
no bound on the blocking ones. Each also set 32 MiB of disk aside. Now many nodes get one thread a pool, the blocking pool
is bounded, the flush and background pools have no thread while they have no job, and `up` shares out `wal_size`. That is
17 threads, and 2.7 GB of files for the whole cluster. `up` also asked every node whether it saw every other, which is a
million connections. Now it asks six.

**The catalog's leader, at 300 nodes.** With only the above done, filling 27 days never ended: nodes called each other
silent 31,000 times, and the catalog refused for 90 s. I did not profile that. Reading the code showed six things that
multiply, and they were changed together, so I cannot say which mattered most. The same filling then took 11 s.

| what multiplied | now |
| --- | --- |
| Each node sealed its partitions in changes of its own, each an fsync that holds up stamps. | The leader makes one change of all the transitions in a batch. |
| Every change went to every node at once. | A node waits 2 ms for each node of the cluster before it asks again, so the leader answers at most 500 a second. It asks at once if a peer names a replica that it lacks. |
| Every node saved the whole catalog after every change. | It waits 10 ms for each node, unless the voters have changed. An old file only puts off deleting. |
| Planning repairs looked at every node for every replica, on the control thread, after every change. | Nodes stand in a queue for each layout, and the search ends at the first that cannot be bettered: 40 ms for 5,760 partitions on 1,000 nodes, on another thread. |
| Every node that asked for the next window had the leader ping all nodes. | One window is planned at a time, and only once. |
| A node pinged every peer that it had called in the last 30 s. | Above 32 nodes it pings only those that owe a reply, are busy, or share a waking group. |

Two more were changed on reasoning alone. A whole catalog is encoded once however many nodes need it, and the search for
the catalog's leader backs off to 250 µs for each node. Clusters of up to 32 nodes ping as they did.

**Needless moves, at 1,000.** A starved leader took hundreds of nodes for absent when it pinged them for a new window,
placed around them, and then built 1,374 replicas to even that out. A large cluster now goes by the steward's last ping.
The next run built 23, but it also had more of the host, and `--favour-voters`.

**A wrong guess.** I expected to replace the leader's pings to every node with gossip, and to send the catalog down a tree.
Neither was needed: with those pings and each node's standing request for changes, it idles at 14% of a core.

## Idle

| nodes | partitions | % of a core: mean | most | leader | private MiB: mean | most | leader | threads | files: mean | leader |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 128 | 0.57 | 0.96 | 1.4 | 16 | 20 | 17 | 42 | 87 | 115 |
| 100 | 576 | 0.20 | 0.87 | 2.2 | 12 | 14 | 19 | 18 | 61 | 343 |
| 300 | 1,728 | 0.14 | 0.78 | 2.3 (starved) | 13 | 22 | 32 | 17 | 66 | 668 |
| 1,000 | 5,760 | 0.19 | 1.09 | 14 | 20 | 39 | **67** | 17 | 60 | 2,354 |

"Most" leaves the leader out. At 1,000 nodes 99% are under 0.2%. The log's driver no longer ticks while all its groups
sleep, which was 0.17% of a core. The leader misses 60 MiB, probably by the 16 KiB that each connection reads into.

## At 1,000 nodes and 5,760 partitions

All with `--favour-voters`, and with every answer checked.

| step | outcome |
| --- | --- |
| `up` | ready in 7 s; 66 s on a busier host |
| a query of all 90 days | 0.54 s the first time, and then 0.16 s |
| `verify` | 15 s |
| 400 batches and 1,200 panels a second, through all nodes | only 298 and 578 got through, on 7.7 cores, and none failed; the leader used 28% of a core |
| 30 killed that share nothing, under a quarter of that load | no request failed, and the longest took 1.2 s; 517 replicas were rebuilt within 27 s, 15 of them the grace time |
| 30 killed at random | of 512 partitions on them, exactly the 11 without a majority refused; they took writes 1.6 s after the nodes were started |
| all killed and started again | ready in 12 s, with every row there, and `verify` agreed |
| the same without their marks, as after a reboot | ready in 14 s |
| the catalog's leader frozen, under a quarter of the load (192 partitions) | no request failed, and the longest took 1.5 s |

Extrapolated, not measured: if all of the leader's 28% grew with the requests, the full rates would take half a core.

**Not understood.** The full rates were tried twice more without `--favour-voters`. In one run the leader used 29% at 308
and 622 a second, but 49 requests were refused, the step took 115 s instead of 30, and the next step did not end. The other
was stopped after 50 s. The host's load was over 700 in the first, so it may be only starvation. But a leader that falls
behind is suspected, hung up on and dialled again by a thousand nodes, which could keep it behind. No log was kept. This
is the first thing to run on a quiet host.

A small cluster resumes as quickly as before. With `trefoil-faults --stalls 2` run side by side on three nodes, writes
stalled for 0.3 to 1.4 s, against 0.8 to 2.3 s at 35fe557. The gain is from other work.

## Uneven sites

Placement counted replicas, and shards differ: 400 sites of 10 to 400 turbines, hashed into 64. These are the busiest
node's rows over the mean, **worked out** for 20 such fleets by the real placement, as the mean and the worst of them:

    cargo test --release -p trefoil-catalog uneven_sites -- --nocapture

| nodes | shards | by count | by weight | in one layout: by count | by weight |
| --- | --- | --- | --- | --- | --- |
| 5 | 64 | 1.06, 1.12 | 1.00, 1.01 | 1.23, 1.43 | 1.02, 1.04 |
| 6 | 64 | 1.10, 1.17 | 1.00, 1.00 | 1.31, 1.48 | 1.01, 1.02 |
| 12 | 64 | 1.18, 1.34 | 1.01, 1.01 | 1.56, 1.89 | 1.04, 1.06 |
| 24 | 64 | 1.35, 1.55 | 1.04, 1.07 | 1.98, 2.57 | 1.20, 1.36 |
| 48 | 64 | 1.64, 1.96 | 1.13, 1.21 | 2.96, 3.54 | 1.96, 2.45 |
| 48 | 128 | 1.65, 2.17 | 1.09, 1.25 | 2.57, 3.47 | 1.49, 2.10 |
| 96 | 256 | 2.11, 2.59 | 1.19, 1.32 | 3.68, 4.30 | 2.19, 2.75 |

More shards alone do not help, since a large site cannot be split. So the leader asks the window before how many rows each
shard has, and shards swap their whole plans while that lowers the sum of the squares of the loads. Counts, leads and
zones stay as they were, so the planner of repairs finds nothing to undo.

A table's first window has no weights, and rebuilding and evening out still go by count. Nor does placement know which
sites people look at: that is left to the router. Since then, large sites have been [moved between shards, and split](partitioning.md#large-sites).

## Growing

Six nodes were doubled under 400 batches and 100 panels a second, with 12 shards and windows of 5 s, and `ALTER TABLE` then
doubled the shards. The new nodes had their share in 20 s. No request failed, the longest took 46 ms, and the busiest node
had 1.02 to 1.10 times the mean in each of 11 windows. With 24 shards on a starved host it took 158 s, also without a
failure; so few batches got through that its windows came out at up to 1.8. A run from 24 nodes to 48 was stopped after
170 s on a host with no idle core.

A node takes one replica at a time, and even an empty one takes 1.5 s, so windows of seconds can outrun the moves.

## A second look

Surveys, the directory of tags, workers and the watch for overdue voters came after those runs. Large clusters still worked, but three costs had crept in. Each row is one run before and one after, on a crowded host.

| what | how we knew | now | before | after |
| --- | --- | --- | --- | --- |
| Each connection looked for silence eight times a second, at a time of its own. | An idle node's control thread woke 98 times a second, for 22 pings. | All look on one beat. | 0.76% of a core, idle, on 240 nodes | 0.54% |
| A node's first query, even of one site, had all sealed partitions listed. That connects every node to every other. | The nodes' open files. | Only clusters of up to 32 nodes list ahead. | 1,043 files a node, under sites' panels on 240 | 323 |
| Threads for blocking jobs lived for 10 s. | A run of 1,000 was stopped at 29,579 threads. | On one core they live for 0.6 s. | 30 threads at the peak, with the worker's | 24 |

The first two were measured together, so some of the idle gain is the second's. The third costs about 0.1% of a core. Most of what an idle node still does is ping the dozen nodes that share its sleeping groups.
That could be as seldom as `grace` allows, and was left alone because the bar is met.

We expected to redesign the proxies, since a site's panel had taken 17 ms on 240 nodes. Their [shorter pauses](stamp-proxies.md#shorter-pauses) had already ended that.

One run of 240 nodes failed: a write found no majority for 90 s. Its nodes had the lowest priority on a host with a load of 400, beside a benchmark at the highest, and their logs show them standing still for over 0.6 s again and again.

## A thousand nodes on a quiet host

    cargo xtask scale --nodes 1000 --favour-voters --seconds 12 fill idle panel read load kill-apart kill-any lose-leader restart

One run of the release build of 9cdc2146, on 32 cores, with 5,760 partitions and every answer checked. The load is 400 batches, 1,200 sites' panels and 12 of the fleet's a second.
A batch is one row, so this tests the number of nodes, with far less than a thousandth of the data.

| step | outcome |
| --- | --- |
| `up` | 23 s; 28 and 79 s in two earlier runs, which were stopped before any node was killed |
| idle | 0.56% of a core and 23 MiB. The most is 2.5%, apart from the leader's 16% and **175 MiB**. |
| one panel at a time | a site's takes 1.8 ms and the fleet's 4.8, where six nodes take 0.7 and 1.3 |
| a query of all 90 days | 0.6 s the first time, and then 0.1 s |
| the full load | all got through, on 12.4 cores, with a p99 of 68 ms for a site, 91 for the fleet and 72 for a write; the leader used 27% of a core |
| 30 killed that share nothing, under that load | no request failed, and the longest took 0.56 s; 518 replicas were rebuilt within 24 s |
| 30 killed at random | of 527 partitions on them, exactly the 4 without a majority refused |
| the catalog's leader frozen, under that load | no request failed, and the longest took 0.53 s |
| all killed and started again | ready in 11 s, with every row there, and `verify` agreed |

Under the load a site's panel has a median of 10 ms, which was not traced. The leader's memory was 67 MiB in the first runs, and its growth was not traced either.

The leader did not fall behind, as we had feared above. The step that took 115 s was probably the test's own fault: it read a thousand processes' files while its 48 clients held Python's lock.
That step ran for over 87 s again, beside a healthy cluster, and takes 20 s now that it reads them afterwards.

## What still grows

- Every node holds the whole catalog and applies every change: 20 MiB in all at this size.
- A node that allows stale reads fences every open partition five times a second. That was not tried at this size.
- The `system` tables, `status` and a query of every site connect the node that is asked to all the others, for 30 s.
- Each node combines its own partitions' totals, but there is no tree: the node that is asked merges one reply from each. That is at most one for each shard of a window, and one for each node over many windows.
- The catalog's leader has three connections for each node.
- `trefoil bench` was run on 130 nodes at most, with varied panels and a node lost. Nothing was missed, and none of 324 checked panels was wrong.
