# A batch that an import gave up on could replace a later one

An independent review found it.

**How it showed.** An import of two files with the same key loses its connection as the first ends. It sends that batch again, then the second file, and says "ok".
The first attempt, which was held up on its way, then lands, and the key has the first file's values. An attempt that ended in `40003` may land as late.

**The cause.** Sending a batch again is harmless only if no later batch has one of its keys. Nothing called off a write whose outcome is unknown.

**The fix.** Replicas already ignore a gateway's write once that gateway has said that it no longer waits for it. An import now takes the gateway's place in that scheme. It draws an id, and numbers
each `COPY` with the option `ATTEMPT`. A batch that is sent again reaches the same partitions as before, so once it is acknowledged, each of them ignores the earlier attempt. Nobody waits.

**What was not done.** Ending the old session misses a write that has left its node. A deadline set by the node misses a `COPY` whose end is held up before it arrives, and one set by the client would
have it wait at each election. So other clients' writes of unknown outcome can still land late, as the guarantees say, and so can the last batch of an import that failed.

**The tests.** `tests/writes/test_attempts.py`.

**The cost.** A partition keeps about 30 bytes for each import that has written to it.

**Review.** An independent review read the change, with writes in parts and rows that a leader finds it holds already in mind, and ran its tests. It found nothing.

**Review.** Another independent review tried three imports of 2,000 files at once into one table, while it killed and restarted each node twice. Every row had its last value. It also tried one attempt of over 64 MiB, a late one in
several parts, and a late one after an attempt that only repeated what the table held. No honest batch was dropped, and no late one landed.
