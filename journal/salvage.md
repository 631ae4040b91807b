# Mending three damaged replicas from one another

## The problem

A replica with one bad block stops answering and copies a sound peer. With one bad block in each of the three, there was
no sound peer, and the partition answered nothing until an operator put a file back. Yet every row still existed. This is less
unlikely than it sounds: damage that nobody reads lies there until the scrub comes by, and the copy that follows the first
finding is exactly what reads all of the other two.

Stores that keep identical replicas fetch the one block from a peer. Ours hold the same rows in different orders, so no peer
has that block, or any block with the same rows.

## Options

Only the third was built. They differ in what they can get wrong, and not in speed.

**Keep serving, and fail only the scans that touch the bad block.** A query would then go to another replica, as it does
already. But nothing is ever repaired, a merge or a correction that meets the block still cannot go on, and a full scan fails on all three.

**Rebuild the very bytes of the block** from a peer's rows, and check them against the block's checksum. It would fetch very little. But
the bytes depend on the encoding that the whole segment's statistics chose, and on which replaced rows the merge had
dropped. It would also do nothing for a damaged page of summaries or list of blocks.

**Write the damaged segments again, as a merge does, with another source for the pieces that cannot be read.** The segment writer already asks
for its input one range of series and time after another, and does not care in what order the input is stored. So salvaging
is one more way to answer that request: try our own files, then each peer's, and halve the range if nobody can read all of it. It covers every
part of a segment alike, and the replica's running digest says whether the result is right.

## What had to be thought through

- **The replicas stop at different places in the log.** A peer that is ahead can be read as it was at our stamp, since rows carry the
  stamps at which they were written and replaced. One that is behind cannot help. So each replica tries for itself, and the one that is furthest behind succeeds.
- **A peer that is ahead may have forgotten replaced rows that our own horizon still covers.** The digest is of live rows, and would not show that. The
  first plan was to keep the replica out of service until it had caught up, but a restart in between would have put it back. So the manifest records
  the peers' horizon, and older snapshots are refused.
- **A peer cannot tell which of our segments a row was in.** Segments that overlap the damaged one in time are therefore written again with it.
- **A real bad sector gives a read error, and not wrong bytes.** The lender sends whatever it can read of such a file, and checksums mark the rest. No test
  makes a read fail in that way.

## Evidence

The store's test flips one bit in the largest segment of each of three replicas of a random history, at three different log positions. On 100 seeds, each either
ended with the same audit as a sound replica, older snapshots included, or reported that the three places overlap. Over half must be mended for it to pass. The tables are tiny, so
overlaps are far more common than they would be with real segments. `tests/disks/test_corruption.py` does the same to a running cluster, and timed out before this change.
