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

## What is left

- A commit that others have overtaken, and whose next try is stuck, can undo a correction that came within that try's grace, if nothing else is written to its partitions afterwards.
- A leader that cannot call the write's node, while that node reaches it by a detour, refuses the write three times. It is then sent as before, since it would otherwise never be saved.
- The calls are new, so all of it waits for `FINISH UPGRADE`.
