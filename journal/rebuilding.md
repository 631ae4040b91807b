# Rebuilding

## The problem

A lost replica has to be made from copies in other orders. Somebody must sort every row, and the two
survivors are the worst placed to: they have just taken on the lost replica's queries, in layouts that
suit those queries badly. Until there is a third copy, one more failure also stops the partition.

## Copy first, or sort first

A segment records its own order, and merging rewrites any segment into its replica's. So the same code
can sort at either end, and both ways can be measured on the store alone:

    cargo run --release -p trefoil-store --example partition -- --rebuild

The partition is an hour of 83 turbines: 34 million rows in 21 segments, 28 to 31 MB. Times are one
thread's CPU time, from one run on a machine that was heavily shared. The network is not measured: it is
reckoned at the default 128 MiB/s, which is 0.2 s, and the stages are added up as if none overlapped.

| from → to | survivor's CPU | | three copies after | | own order after | |
| --- | --- | --- | --- | --- | --- | --- |
| | **copy first** | sort first | **copy first** | sort first | **copy first** | sort first |
| `by_time` → `by_region` | 0.09 s | 2.5 s | 1.1 s | 3.4 s | 3.2 s | 3.4 s |
| `by_time` → `by_sensor` | 0.02 s | 5.5 s | 1.2 s | 6.7 s | 6.6 s | 6.7 s |
| `by_region` → `by_time` | 0.02 s | 2.8 s | 1.3 s | 3.8 s | 3.8 s | 3.8 s |
| `by_region` → `by_sensor` | 0.02 s | 6.0 s | 1.3 s | 7.2 s | 8.5 s | 7.2 s |
| `by_sensor` → `by_time` | 0.03 s | 7.1 s | 1.4 s | 8.1 s | 9.0 s | 8.1 s |
| `by_sensor` → `by_region` | 0.02 s | 6.6 s | 1.3 s | 7.7 s | 7.5 s | 7.7 s |

Copying first costs the survivor under a twenty-fifth of the CPU, and has three copies three to six times
sooner. The lost order comes back at about the same time either way, since it is the same sort. Sorting
first could win that column, by having both survivors sort half, but only by spending the CPU that is
scarcest. We copy first.

Two things were not as expected:

- **Checking, not the network, sets the time to three copies.** At under a byte a row, sending takes 6 ns
  a row, and recomputing the digest 20 to 35. That is why the default rate can be modest.
- **The source matters.** Between `by_time` and `by_region` a sort takes under 3 s, and to or from
  `by_sensor` more than twice that. The choice of source [came to use this](#three-copies-first-and-the-rest-on-idle-cores) later.

## What gets sorted first

The segment that most queries have wanted, and the newest among equals. Counting scans would not do: the
router keeps scans away from a segment in the wrong order, which is the very one that is wanted. But it
asks every replica for an estimate, so estimates count too. A sort holds one segment in memory. It gives
way to ordinary merging when that is 16 segments behind, or a long rebuild would bury the new rows.

## One copy, one source

The first design split each copy between both survivors, by slices of time. That needs both to flush at
one log position, and to agree on series' numbers and on marks. It was not built: a lost node is many
partitions, so giving each copy to the survivor that this node is using least spreads the load as well.

A copy resumes without any record of its progress. Each attempt borrows a new checkpoint, fetches its
manifest, and keeps whichever segments already pass that manifest's checksums. So it does not matter which
end crashed, or whether the sender has merged meanwhile. The same step chases a moving source: a round that
took over 10 s is followed by another, up to four, so that what is installed is still within reach of the log.

## Moving a replica

Rebuilding, draining a node and evening out a grown cluster are one *move*
([`catalog/repair`](../crates/catalog/src/repair)). A pure plan decides which to begin: missing copies
before evenness, newest windows first, and at most four to a node. The
[steward](../crates/node/src/rebalancer/mod.rs), on the catalog's leader, sees each through:

| step | the catalog then says | and so |
| --- | --- | --- |
| `Begin` | a node has an *incoming* replica | It joins the group as a learner, and fills from the log or by a copy. It neither votes nor answers. |
| `Finish` | it has taken the old one's place, which is *leaving* | Only after it has recomputed its digest from its files, at a marked position, and a survivor had kept the same one. Otherwise `Abandon`. |
| `Settle` | the group agrees | The leader has made the new one a voter and let the old one go, which may now be deleted. |

The catalog holds all of a move's state, so a new leader carries on where the last stopped. Every step,
and every roster sent to a group, names the partition's revision, so a stale steward can change nothing.

## Evening out without needless moves

The fault test's seed 9014 ended in `NoRecovery` on an overloaded host. A restart had outlasted the grace time, so the node's replicas were rebuilt
elsewhere. The node then came back with nothing, and 90 s later replicas were still moving. Its logs show why. The node took one replica at a time. While it was busy,
the planner began every other move that made the cluster at all more even, such as one from a node with seven to a node with five. The first of those would
soon have given to the empty node anyway, and the second then had to give its new replica away again. One partition moved five times.

A node's *fair share* is the mean, rounded either way, both within a window and over all windows. Each possible move is now scored by how much nearer it brings its two nodes to theirs,
and only those with the best score begin. The others wait, even if that leaves their nodes idle. A node also takes two replicas at a time, since most of a small move is waiting.

These are the moves after each node in turn has been lost, replaced and brought back, in the planner's own test. The least possible is one for each replica that the node ends with.

| nodes | shards | windows | moves before | the least | moves now | the least |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 4 | 6 | 96 | 64 | 60 | 60 |
| 6 | 12 | 5 | 309 | 180 | 180 | 180 |
| 12 | 4 | 30 | 547 | 360 | 360 | 360 |
| 12 | 64 | 3 | 940 | 576 | 594 | 576 |

    cargo test -p trefoil-catalog returns_too_late

Seed 9014 was then run once more, on five nodes at a load average of 45 to 70, and kept every promise. That shows little, since new kinds of fault have changed its schedule and the host was less busy. The table is the evidence.

Its first row has the fault test's shape. We also considered calling off the rebuilds that are under way when their node returns. That would save at most four moves for each node.
But the old replica may by then need a whole copy itself, and the partition would have two sound copies for longer. So they go on.

## Drawing on many nodes

A copy has one source, so a rebuild can draw on no more nodes than the lost one shared partitions with. With fewer shards than nodes, placement put a partition's replicas a third of the ring
apart in every window, and so gave each node the same partners for ever. Now the replicas of each layout are shuffled among the shards of a new window. Every node keeps its share of each layout and of the leads.

For 192 nodes with 30 windows of 64 shards, where a node has 30 replicas, this is the fewest partners that any node has, as worked out by the real placement:

| | before | now |
| --- | --- | --- |
| without zones | 2 | 42 |
| in three zones | 4 | 27 |

The test found a worse fault. In zones, the three layouts were dealt to neighbouring nodes, so a window of 64 shards used only some 72 of 192 nodes, with up to three busy replicas on each.
They now start a third of the zone apart.

More partners have a price. Two nodes that fail together are more likely to share some partition: by arithmetic about 25% in that cluster, against 1 to 2%. But they then share one or two
partitions instead of fifteen or more, so the number of partitions that we expect to lose their majority is the same. And the time for which a second failure matters is shorter, by as much as the sources were the limit.

## The layout that is missed most

Within a window, a lost node's replicas used to be rebuilt in the order of their shards, and a node sorted its copies in turns. Now each node adds up, for each layout, how much cheaper its scans were there than at the next replica, with a half-life of ten minutes.
Before it begins a move, the catalog's leader asks up to 32 nodes for those sums, and begins the dearest layout first. A node sorts the copy of the newest window and the dearest layout to its end before it turns to the next.

A fixed order, such as `by_sensor` first, would suit our benchmark and not another mix. Counting scans would favour a layout that is much used and easily replaced. Both were only reasoned. The order is tested in the planner and in the lock,
and **what it gains panels during a rebuild has not been measured.**

## Damage is not a move

A damaged store could be treated as a lost one. But its log is unharmed, and a move would throw away a
good vote just when it is needed, and on three nodes have nowhere to go. So the store is replaced in
place, by the same copy, and the catalog never hears of it.

That made a new problem: repair is so quick that `verify` would pass on a disk that corrupts a file every
hour. A finding is therefore kept, in a file, until one `verify` has failed on it.

What is remembered across a restart took some thought. Keeping every damaged replica out of service is
the cautious choice, but a bug that made all three fail one check would then outlive its own fix. Checksums
stop such damage from being served in any case, so a restarted replica is only audited again. One that
was outvoted stays out, since nothing else would stop it from answering. For the same reason an error such
as too many open files is retried, and condemns nothing: it can strike every node at once.

## A full disk held up readers too

The fault test's `fill-disk` kept every promise, but fresh reads stalled for over 3 s in eight of its ten
faults. A full follower takes no entries, and a query that was sent there waited out its patience for a
fence that could not be passed. Such a replica now says so at once. With the same seed, on a debug build
and a busy machine, the longest stall of reads went from 4.0 s to 1.8 s.

    cargo xtask faults --faults fill-disk

## A second good layout

On the whole fleet, 9 to 11% of the panels were missed while a lost node was rebuilt. Most panels name a sensor, and only `by_sensor` kept a sensor's rows together. In `by_region` they were spread over every block.
Naming the sensor after `(region, model, time)` cut a panel's blocks in the first 10 s of a loss from 880 and 823 to 140 and 125, and its replicas' time from 8.0 and 8.4 ms to 4.7 and 5.2. That was on six nodes with 2,500 turbines, for 2% more bytes in that layout.

So a layout that a tag leads now breaks its ties by the key's last tag. Putting the other layouts' leading tags there is the more exact rule, and gives the same here. But each order would then depend on the others,
and changing one layout would sort all three. Only columns after the time move, so the cohorts stay. The catalog stores whole orders, so an upgrade changes no table and sorts nothing.

## Three copies first, and the rest on idle cores

A copy used to count only once all its rows had been decoded and digested, and the sort then did that again. A partition of 0.8 billion rows and 470 MB lost its `by_region` replica, with `copy_rate = 1GiB`, on six cores of a busy host.
The versions ran in turn. Times leave out the 10 s of `grace`, and CPU includes two new nodes' starts.

| | three copies after, s | CPU by then, ns a row | its own order after, s | CPU in all |
| --- | --- | --- | --- | --- |
| every row checked first | 7.8, 10.3, 9.8 | 9.6, 12.2, 11.7 | 21, 26, 25 | 26.7, 31.1, 29.7 |
| **by checksums** | 3.2, 3.2, 3.3 | 3.7, 3.9, 4.1 | 17, 16, 22 | 22.0, 19.6, 26.3 |

Fetching and checking took 1.6 s of one such run, which is 300 MB/s for one copy. The rest was the second pass over the bytes, and the steward's rounds of half a second.
So the default `copy_rate` is now the limit: five builders take 5 minutes for 200 GB. Four copies that share it end together, and leave it idle while they are checked, so 6 to 7 minutes is likelier. **That is extrapolated.**
Each byte is still checked two or three times, which matters once a copy no longer fits the page cache.

**What checksums miss** is a donor whose files are well formed and wrong. That is harmless while another copy exists, so the rule is about ending copies:

| the copy | its rows are checked |
| --- | --- |
| follows a lost replica | as they are sorted, or by an audit if it needs no sort |
| follows a replica that still runs, as in a drain | before the move is finished. If that fails, every replica is audited, or the next attempt would copy the same fault. |
| replaces a replica in place | before it is installed |

A process test gives a drained replica another table's dictionary, which passes its checksum. Checking also counts as progress now, so a long check cannot have its node taken for stuck.

**The sort** ran at the queries' priority if its partition took writes, because panels were so much dearer without their layout. It took 2 of the fleet's cores just when they were scarcest.
With a good second layout it can wait, and runs at the lowest priority. A replica's own merges wait for the segment that is being sorted, which on full cores can take twenty times as long as on idle ones.
Copies take turns by their most wanted segment, so the last hour of each comes before the morning of any. A donor of the same grain is preferred, since that sort took 19 ns a row against 55 to 61.

**Not done.** The sort itself is no cheaper: 16 to 22 ns a row within a grain, and about 80 from `by_sensor` to `by_time`. By the model of the write path, reading runs back and moving them coded would take about 3.
The whole fleet also built 44 replicas for 32 that it had lost. The planner's own cluster on paper makes 197 moves for 192, so the cause lies in something that it lacks, such as real sizes. That is untraced.

On the whole fleet with six minutes of history, 2.9 and 4.2% of the panels were missed after a loss, against 8 to 9% before. That is together with a new scheduler and new segments, so it is not the gain of these changes alone.
The last replica was in its own order after 41 to 43 s, as before, and sorting still took 2 cores. The new order has a price too: by the router's model, 50 minutes of one turbine are 1,417 blocks in `by_region` and 190 in `by_time`, where `by_region` had been the cheapest.
