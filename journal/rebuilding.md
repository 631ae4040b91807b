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
  `by_sensor` more than twice that. The choice of source does not use this yet.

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
[steward](../crates/node/src/catalog/steward.rs), on the catalog's leader, sees each through:

| step | the catalog then says | and so |
| --- | --- | --- |
| `Begin` | a node has an *incoming* replica | It joins the group as a learner, and fills from the log or by a copy. It neither votes nor answers. |
| `Finish` | it has taken the old one's place, which is *leaving* | Only after it has recomputed its digest from its files, at a marked position, and a survivor had kept the same one. Otherwise `Abandon`. |
| `Settle` | the group agrees | The leader has made the new one a voter and let the old one go, which may now be deleted. |

The catalog holds all of a move's state, so a new leader carries on where the last stopped. Every step,
and every roster sent to a group, names the partition's revision, so a stale steward can change nothing.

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
