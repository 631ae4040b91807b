# Deleted rows came back from the trash

**Found by** the work on [`TRUNCATE`](bug-truncate-and-trash.md).

**How it showed.** After `DELETE FROM t WHERE tag = 'a'`, a longer retention brought that series' expired rows back.

**Cause.** No query saw a window in the trash, and its leader refused every entry. Purging it would have lost the other series.

**Fix.** Such a window takes deletions, from format 17 on. A `DELETE` has a second step for them. One that names its series lays the same
tombstones there. Any other runs its query again, at the snapshot from before its first step and as if nothing had expired, and deletes the expired keys.
So a subquery on the same table sees the expired rows too: had it seen only the others, "keep the latest of each" would have emptied the trash.

**Cost.** A `DELETE` also reads the expired windows of its time, and one by values runs its subqueries twice if there are any such windows.

**Test.** `tests/test_expired_deletions.py`.
