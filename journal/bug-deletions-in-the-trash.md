# Deleted rows came back from the trash

**Found by** the work on [`TRUNCATE`](bug-truncate-and-trash.md).

**How it showed.** After `DELETE FROM t WHERE tag = 'a'`, a longer retention brought that series' expired rows back.

**Cause.** No query saw a window in the trash, and its leader refused every entry. Purging it would have lost the other series.

**Fix.** Such a window takes deletions, from format 17 on. A `DELETE` of series has a second step, which counts their rows there and lays the same tombstones.

**What failed.** At first any other `DELETE` ran its query again over the trash, and deleted those keys. An independent test showed that this destroys
rows: after `ADD x` and `UPDATE t SET x = 1`, `DELETE ... WHERE x IS NULL` emptied the trash, which the update had missed. It also made a small deletion
slow, and too large to roll back. That was worse than the bug, and was taken out. So was a bound such as `time < (SELECT min(time) FROM t)`.
A series that is copied to a new tag and then deleted still loses its expired rows, since nothing tells that from any deletion of it.

**Test.** `tests/test_expired_deletions.py`.
