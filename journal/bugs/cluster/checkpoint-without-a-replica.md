# `CHECKPOINT` passed over a replica that was behind

**Found by** reading, in search of why a test of pruning had failed under load.

**How it showed.** With `apply-delay` on one node, `CHECKPOINT` succeeded, and that replica flushed its rows later.

**Cause.** The errors of waiting for a fence, and of getting one, were dropped.

**Fix.** Both fail the statement. It still passes over nodes that it cannot reach, and replicas that are out of service.

**Test.** `tests/disks/test_checkpoints.py`.
