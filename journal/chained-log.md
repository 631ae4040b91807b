# Chaining the log, and keeping what is given up

## The problem

After a disk has gone back unnoticed, one node may hold the last copy of some saved writes. Two expected failures showed that copy being overwritten.

- **The fork went unseen.** Logs were compared by terms, and by checksums of the first 128 bytes of some entries. A checksum spoke only for its own entry, so a fork of one entry could lie between two of them.
  [Eight special cases](bugs/recovery/proof-of-a-loss-was-outvoted.md) had grown around that.
- **There was no fork to see.** A holder that is killed before it has saved a commit has an ordinary uncommitted tail, which Raft overwrites.

## What was chosen

Each entry carries a hash of itself and of the one before. A member shows a *fingerprint*, about a dozen hashes, to a leader that has yet to check its log. One function gives the verdict, also for a
replica that was replaced in its absence: the group has it, has forked from it, or cannot tell. No checkpoint is asked for without a verdict. What is not shown to be elsewhere goes to `set-aside/`.

That replaced the table of terms, the samples, their three exchanges, and the random skipping of terms.

## The options

| question | options | why |
| --- | --- | --- |
| What names an entry? | A random number would do, and costs nothing for each byte. **A hash.** | A machine that is resumed with its memory draws the same numbers again. |
| Who computes it? | Each member. **The leader, which stores it in the entry.** | Logs of format 12, and logs that skipped to a checkpoint, begin at different entries, so their own chains would differ. Followers also hash nothing. The data is hashed on the proposer's thread. |
| Which hashes outlive their entries? | All: 69 MB a day for a group with 100 entries a second. A window from the last entry that everyone had. **A window from each member's own position.** | With one window, a second member that leaves while the first is behind is far outside it, and would set aside a sound replica. The positions travel in heartbeats. |
| Who compares? | The leader sends its window with each call for a checkpoint: 50 kB, ten times a second. **The follower sends a fingerprint.** | About 200 bytes, and the same message serves a replaced replica. |
| What if nobody can tell? | Stop the group. **Set the replica aside, and go on.** | A restore from copies of different ages gets there with no fork at all. |
| Where do tails go? | A group of their own in the write-ahead log, in the same batch. **A file, synced before the batch.** | An operator can read and delete a file, and it outlives a retired disk. It costs three fsyncs, only when entries with data are overwritten. |
| Which writes of a tail does the new log have? | Those whose ids the store ignores. **Those whose rows are in a later entry.** | The store also ignores ids that their sender gave up. And a client's own retry has a new id. |
| What names a version of the catalog? | A chained hash of the changes. **The stamp of its change, of which a catalog keeps 4,096.** | Copies of format 12 are at different versions, so their chains would differ, and a release that encodes a change otherwise would see forks. The hole was elsewhere: a whole catalog was taken with no check. |

Only the chosen ones were built. The figures of the others are arithmetic.

A window has 4,096 hashes, and a follower that catches up gets at most 32 appends of 64 entries at a time. Safety does not rest on that cap. It only keeps an honest member inside its window.

## What the simulation found

`log/src/simulation/forks.rs` loses writes on purpose, in every kind of storm. It requires that no holder of other committed entries goes on, and that each of its entries is afterwards in the group's history, its own log or state, or a tail.
Every other storm requires that no uncommitted entry is voided without a tail, and that no member is left unproven while all disks are sound.

- **A commit by position destroyed entries after their log had been judged.** A follower takes a leader's word that an index and term have committed. With two histories in one term, it committed its own lost entries just after it had been told that
  the group had all that it had committed, and the checkpoint replaced them. At least 10 of 4,000 seeds showed it, and none while terms were still skipped at random. A member that waits for a checkpoint commits nothing by position.
- **"Unproven" was first computed as `proven < committed`.** In 9 of 2,000 honest storms a member was then unproven. A new leader's appends can move the commit on after the verdict, and a member that skips twice got hashes only up to its first checkpoint. Both were mended at once.
- **A newcomer dropped the window that it had just been sent**, since it had yet to hear where the members were. A test on real files found that. The positions come with the hashes.
- **A member asked for a checkpoint with no verdict**, if only a former voter had its floor, and so set a sound replica aside. About one upheaval in 2,000 showed it. That voter gives the verdict.
- **A slow leader took over 1.2 s to replace in 18 of 4,000 seeds**, with fingerprints or without. The test's hundred seeds had missed those until the packets changed. Each late answer to a heartbeat draws an empty append, which took the followers back just after they had given up.
  They ignore such an append during their contest, which leaves 1 of 4,000, at 1.4 s.

## The cost

Hashing and linking an entry, as the best of 30 runs on one core of a Xeon:

| entry | 100 B | 10 kB | 1 MiB | 64 MiB |
| --- | --- | --- | --- | --- |
| its hash, once, on the leader | 45 ns | 0.66 µs | 69 µs | 13 ms |
| one CRC-32, of which it gets seven on three nodes | 16 ns | 0.16 µs | 19 µs | 6.3 ms |

The example `latency`, with 8 groups and 1,000 writes of 10 kB a second on tmpfs, ran alternately before and after. The host had a load of over 100, so only a large change would show.

| | median commit | CPU for 10,000 writes |
| --- | --- | --- |
| before | 351, 310, 325 µs | 3.1, 3.7, 3.2 s |
| after | 324, 325, 300 µs | 3.4, 3.3, 3.5 s |

So the hash is about 0.2% of the log's CPU for such a write. An entry is 12 bytes longer.

## What is left

- A fork within one term shows at the first heartbeat. Until then the holder's position passes for the leader's.
- A checkpoint does not carry its hash. A member that copies from the holder in that moment has the holder's rows, and the group stops all the same.
- A replica that is damaged is replaced by a peer's without waiting for a verdict, and is kept only if its group is known to have forked by then. A disk that is retired has only its catalog compared.
- A warning `set_aside` can follow an honest cut, if a write that failed is never sent again. A run of the fault test with 22 faults overwrote 12 tails, of which 7 stayed.
  So the warning for a tail ends after a day. Deleting it then would bound the folder, but it may be the last copy of a saved write. The warning comes back at 256 MiB instead.
