# Deleted rows came back from the trash

**Found by** the work on [`TRUNCATE`](truncate-and-trash.md).

**How it showed.** After `DELETE FROM t WHERE tag = 'a'`, a longer retention brought that series' expired rows back.

**Cause.** No query saw a window in the trash, and its leader refused every entry. Purging it would have lost the other series.

**Fix.** Such a window takes deletions, from format 17 on. A `DELETE` of series has a second step, which counts their rows there and lays the same tombstones.

**What failed.** At first any other `DELETE` ran its query again over the trash, and deleted those keys. An independent test showed that this destroys
rows: after `ADD x` and `UPDATE t SET x = 1`, `DELETE ... WHERE x IS NULL` emptied the trash, which the update had missed. It also made a small deletion
slow, and too large to roll back. That was worse than the bug, and was taken out. So was a bound such as `time < (SELECT min(time) FROM t)`.

**A second fix.** That left two bugs: a series that was copied to a new tag and then deleted lost its expired rows, and a longer retention undid a deletion by values.
No rule that decides alone can mend both, since the same `DELETE` may be an erasure or half of a move. So a window now either takes a deletion, or stays whole and comes back only by `RESTORE WINDOWS`.
The catalog notes which windows have missed a copy or a deletion. Never deleting in the trash would be simpler, but every deletion would then stand in the way of undoing a mistaken retention.
At first a copy was noted beforehand and by its words. An independent test showed that a refused statement, or an alias, then counted too. It is now noted once it has succeeded, for what the binder said beforehand that it would read. Asking afterwards missed a copy that takes its source's name.
A commit also fails if such a window has come back since its deletion ran.

**What stays.** A copy that passes through a client is a query and a write like any others, so nothing tells the deletion after it from an erasure.

**Cost.** A copy from a table with a retention is bound twice. A copy counts for all expired windows, whatever times it reads.

**Test.** `tests/retention/test_expired_deletions.py`.
