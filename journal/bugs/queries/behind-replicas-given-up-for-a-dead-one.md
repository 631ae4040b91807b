# Two replicas that were catching up were given up for one that was down

**Found by** an independent test of [the memtables' account](../../memtable-account.md), which had made it common.

**How it showed.** With one node down, the query after a large `COPY` got `57P03` after 6 s. With all nodes up it waited, and was answered.

**Cause.** Replicas that are behind take turns, and each is dropped after four. Only the last one left is waited for as long as it advances, and that was the suspect, which is asked last.

**Fix.** The first replica that uses up its turns is kept as the last resort, behind the suspects. Dropping the suspects instead would lose a replica that is wrongly suspected, and may be the only one that has caught up.

**Test.** `a_replica_that_stays_behind_for_long_outlasts_one_that_is_down`.
