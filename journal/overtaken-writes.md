# Writes that are overtaken

## The problem

A write is stuck on a link. Its client hangs up, and corrects the row through another node. The write then arrives, gets a later stamp, and [undoes the correction](bugs/writes/write-lands-after-a-hang-up.md).

This was once written down as impossible to mend: the leader gets the same messages whether or not the client still waits, and to ask "only moves the gap to the answer's way back".
The second half is wrong. **If the leader takes the write's stamp first, and then asks, no gap is left.** A client that still waits after that stamp can only send corrections with later ones.

## The options

| option | outcome |
| --- | --- |
| Ask for every write | A round trip for each, during which the partition's later writes and fresh queries wait. |
| Pass a write that is under a few milliseconds late | It costs nothing, but a correction takes only a few milliseconds too. |
| Refuse a write whose keys have changed since it was sent, as guards do, and have it sent again | The store must first apply all earlier entries, and a correction can still slip in between that check and the stamp. On a busy key the slowest writer starves. |
| **Ask only if a write that may share a key has been stamped since this one was sent** | Chosen. A wrong suspicion costs one round trip, and no row is sent again. Nothing starves. |

The leader keeps an *extent* of each of its last second's writes: the range of its times, and for each tag 128 bits of its values' hashes. Two sites' batches of one second differ in the bit of their site.
Large writes, deletions, commits and all that an earlier leader has logged count as having every key.

The first version gave a write a new deadline each time that it was refused. A node that had been frozen for 12 s then saved a write that used to expire, which an older test noticed. All copies now share one lifetime.

## Commits

The catalog's leader cannot stop all stamps to ask, and knows no keys of plain writes. So it refuses a commit if any of its partitions has been written since it was sent, unless by commits of other keys. The coordinator sends it again if its client is there.
Beside steady writers that would never end, so the tries pass over the first 0, 5, 25, 125 and 625 ms, and the sixth has only its deadline. Partitions with guards need none of this.

## What it costs

Nothing that these runs can show. f24d2f5e and the new build ran side by side on three shared cores of a busy host, with three nodes each. The new build also had some other changes of the write path.
The fleet had 4,000 turbines on 100 sites in two shards, and so 50 writes a second for each partition. Each cell is old / new.

| seed | CPU of the threads of writes in 25 s, ms | the fleet's writes, median ms | six clients on one key, median ms | a commit beside five writers, median ms |
| --- | --- | --- | --- | --- |
| 94102 | 3,299 / 3,296 | 8.8 / 9.1 | 10.6 / 10.5 | 23.0 / 23.9 |
| 94103 | 3,027 / 2,958 | 7.5 / 7.5 | 10.5 / 9.2 | 25.6 / 20.8 |
| 94104 | 2,961 / 2,919 | 7.3 / 7.3 | 7.0 / 7.1 | 12.5 / 11.8 |
| 94105 | 3,191 / 3,216 | 8.1 / 8.5 | 10.8 / 9.9 | 20.0 / 19.5 |

The first and the last run had `strace` on the new nodes for some seconds. How often a leader asks was not counted. On one host a round trip is nearly free, so across zones a busy key and a commit will each pay one or two.
A node that does not answer holds up an overtaken write's partition for 200 ms.

## What is left

- A commit that others have overtaken, and whose next try is stuck, can undo a correction that came within that try's grace, if nothing else is written to its partitions afterwards.
- A leader that cannot call the write's node, while that node reaches it by a detour, refuses the write three times. It is then sent as before, since it would otherwise never be saved.
- The calls are new, so all of it waits for `FINISH UPGRADE`.
