# A replica that could not flush kept its turn at large writes for good

**How it showed.** One replica's flush hung after a large write, and small writes to its partition went on. Its node, which had one turn, then never applied a large write of any other partition.

**The cause.** A turn ends after 30 s of waiting for a flush. But each new entry, and each query that waited, woke the replica and began those 30 s again.

**The fix.** They count from when it last applied anything.

**The test.** `test_writes_to_a_replica_that_cannot_flush_do_not_prolong_its_turn_at_large_writes` in `tests/disks/test_failing_log.py`.

**Review.** An independent review read the fix, and found nothing wrong. A later one found a second way. If the log left such a replica behind within those 30 s, it kept its turn while it copied a peer, and the copy waited for the flush.
A replica now gives up its turn when it needs a copy (`test_a_replica_that_must_copy_a_peer_gives_up_its_turn_at_large_writes`). It also does when applying fails, since each new attempt began the 30 s again. That case was only read.
