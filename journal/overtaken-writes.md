# Writes that are overtaken

## The problem

A write is stuck on a link. Its client hangs up, and corrects the row through another node. The write then arrives, gets a later stamp, and [undoes the correction](bugs/writes/write-lands-after-a-hang-up.md).

This was once written down as impossible to mend: the leader gets the same messages whether or not the client still waits, and to ask "only moves the gap to the answer's way back".
The second half is wrong. **If the leader takes a stamp first, and then asks, no gap is left.** A client that still waits after that stamp can only send corrections with later ones, and the leader sees whether any has come.

## The options

| option | outcome |
| --- | --- |
| Ask for every write | A round trip for each, during which the partition's later writes and fresh queries wait. |
| Pass a write that is under a few milliseconds late | It costs nothing, but a correction takes only a few milliseconds too. |
| Refuse a write whose keys have changed since it was sent, as guards do, and have it sent again | The store must first apply all earlier entries, and a correction can still slip in between that check and the stamp. On a busy key the slowest writer starves. |
| **Ask only if a write that may share a key has been stamped since this one was sent** | Chosen. A wrong suspicion costs one round trip, and no row is sent again. Nothing starves. |

The leader keeps an *extent* of each of its last second's writes: the range of its times, and for each tag the hashes of up to 512 values.
Large writes, deletions, commits and all that an earlier leader has logged count as having every key.

The first version gave a write a new deadline each time that it was refused. A node that had been frozen for 12 s then saved a write that used to expire, which an older test noticed. All copies now share one lifetime.

## Where the leader asks

At first it asked from within the partition's queue, with the write's own stamp in hand. That left no gap at all, and cost nothing on one host. But [one slow node then held up everyone](bugs/writes/slow-node-held-up-a-partition.md).
The extents had 128 bits for a tag, and took over 32 values for all values, so a batch of 100 turbines overtook every other. Neither showed in the runs below, which had no delay on their links.

| option | outcome |
| --- | --- |
| Ask in the queue, but only nodes that are near | A link can stall at any moment, and the others need a second rule anyway. Not built. |
| Never ask. Refuse, and have the node send the write again with a growing grace, as for commits | Each try costs two round trips and all the rows. Large writes count as having every key, so parallel loads would be sent several times. Not built. |
| **Take the write out of the queue, ask, and queue it again** | Chosen. Only that write waits, and its rows cross the link once. |

The write comes back with the stamp that it had before the question, so the second check is as exact as the first. On a busy key it would fail each time, so after a second yes the write is saved unchecked. That is the price: a gap as long as that answer's way back.
If no answer comes in 1 s, the node sends the write once more, unchecked and without waiting for a new stamp. That takes two round trips and 1 s of its 10 s, so the deadline passes wherever one round trip fitted in the first 4 s.

That was not enough at 300 ms each way. A peer is suspected after 600 ms, so such a node's calls are broken off again and again, and one that includes a question seldom ends. In three runs 12 of its 45 writes failed, and with f24d2f5e 4 of 51.
So a node whose last two pings of the leader took 500 ms names no client, and its writes go as they did before the check. Three more runs then saved 54 of 54.

## Commits

The catalog's leader cannot stop all stamps to ask, and knows no keys of plain writes. So it refuses a commit if any of its partitions has been written since it was sent, unless by commits of other keys. The coordinator sends it again if its client is there.
Beside steady writers that would never end, so the tries pass over the first 0, 5, 25, 125 and 625 ms, and the sixth has only its deadline. Partitions with guards need none of this.
A try arrives a round trip after its stamp, so graces that are shorter than the last request for a stamp are now left out.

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

With one node's links delayed, and gateways that write 50 turbines each, the medians in ms are these. Each cell is f24d2f5e / asking in the queue / asking outside it, from single runs on a busy host.

| delay each way | fresh queries | other nodes' writes | the slow node's writes |
| --- | --- | --- | --- |
| 40 ms | 3 / 52 / 6 | 5 / 50 / 9 | 202 / 302 / 175 |
| 120 ms | 4 / 112 / 7 | 5 / 214 / 9 | 611 / 3,470 / 499 |

Commits beside eight steady writers cost 35 to 70% more than with f24d2f5e at first, with 15 ms on every link. After the short graces were left out, an `INSERT` of two partitions took 337 ms (273 without writers), and a transaction of two 374 (306).
Runs in the same minutes gave 438 and 373 with all graces, and 360 and 443 for f24d2f5e. So the host's noise is as large as the effect, and no gain is proven. A commit beside steady writers still takes two tries or more.
A write of a busy key pays up to two more stamps and two questions, which was not measured.

## What is left

- A commit that others have overtaken, and whose next try is stuck, can undo a correction that came within that try's grace, if nothing else is written to its partitions afterwards.
- A leader that gets no answer in 1 s refuses the write. If its client is there, it is then sent as before, since it would otherwise never be saved.
- A node that is 500 ms from the leader and back has no check.
- A write that was overtaken twice can undo a correction that is saved while its node's second answer is on its way.
- A correction that finds no row [overtakes nothing](bugs/writes/late-row-lands-after-its-deletion.md).
- The calls are new, so all of it waits for `FINISH UPGRADE`.
