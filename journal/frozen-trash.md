# A frozen trash, and views that hold their tables by id

## The problem

Ten known issues and four leads lost a row or gave a wrong answer when something came back from the trash or a backup, and more than forty bug files tell of earlier ones.
Each fix had added a guess:

| the question | how format 17 answered it |
| --- | --- |
| Which table does a restored view mean? | The one that has the name. It then compared columns' names, types and renames, and took the view's grants if the table might be a stranger. |
| Are these windows the ones that an aggregate's buckets came from? | It traced ids through copies of copies of backups. Failing that, it computed every bucket and compared the rows. |
| Should a `DELETE` reach the trash? | Yes if it went by series, unless the table had been copied, which it told from the text of statements. |

The cases that were left look alike and need opposite answers. A client that reads a series, writes it under a new tag and deletes it sends just what an erasure sends.

## The trash

Only the last option was built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| Every `UPDATE` and `DELETE` reaches the trash | It changes rows that its author cannot see, and a copy has missed them. That was the loss. |
| Nothing returns by itself, and `RESTORE WINDOWS` returns anything | It needs no record. But after a wrong clock the whole table would be purged a day later, unless someone noticed. A replaced column would still return null. |
| Refuse a longer retention while it covers a window that has missed a change | Format 17 did. The cluster's own correction of its time has nobody to refuse, and a table with daily corrections could never raise its retention. |
| **A window that has missed a change is outdated: it never returns, and is out of the way** | |

- **The mark is part of the statement's commit,** so a rollback leaves none. It is needed once for each window, so nearly every `UPDATE` still takes the short path. The commit fails if the window has returned meanwhile.
- **An outdated window may overlap a live one.** Otherwise the table would refuse rows for that time, which after a wrong clock is the present.
- **It is not purged for its age while the retention covers it,** and `status` warns. Without that, one `DELETE` under a wrong clock would have cost the whole table a day later, in silence.
- **Windows return at the commit of a longer retention,** and not within its transaction. That removed three special cases, and the lead in which an aggregate showed a deleted row.

`RESTORE WINDOWS OF t AS u` copies. Moving the partitions to a new table would cost nothing, but a partition's key has its table's id, and some thirty places in `node` take that key to be fixed.
A move would also take the rows from pinned snapshots. The price is that a day of the whole fleet has to be written again. That was not measured.

## Views

The catalog already had each view's table ids, as evidence for its guesses. They are now the truth. The names in a view are a cache of them, and are empty while the table is away.
So the binder, the rights and `pg_catalog` still go by names, and needed no change.

An aggregate in the trash goes on following, which ends all that it could miss there. It stores nothing there, so it holds up expiry for up to `trash_retention`.

Without its table an aggregate stays a materialized view whose buckets are all final. Turning it into a table would have hidden tags in a writable key, and nothing left to attach.
`COMPUTE FROM time AS query` takes the whole query, since to name only the table would bring back the matching of columns by name.

A drop no longer stores outdated buckets first. That step was a best effort of 20 s, and its purpose was the comparison with the next table.

**Wrong guesses.** At first a dropped aggregate refused no rows, so that dropping it would free its table. The model of races failed at seed 33: the restored aggregate lacked a row that had been accepted meanwhile.
And the upgrade at first only reopened the buckets of 0.2.0's aggregates. The model of lifetimes showed that 0.2.0 forgets that a reopened bucket was stored, so the upgrade now counts whatever is stored for a live bucket.

## One commit for a bucket

A job used to write over the stored groups piece by piece, and then delete those that had gone. Now it deletes and writes its buckets in one transaction, whose commit fails unless the job still has them.
Buckets share a commit up to four million raw rows. The sweep, its hashes of keys and the fencing of single writes are gone. The cost of storing a bucket was not measured again.

That was first taken for the whole cause of backups that lacked buckets. The new test of that then failed once in three runs. A backup's catalog can be later than its stamp, and a bucket that had changed in between counted as never stored. It now counts as outdated.

## `start_offset`

TimescaleDB never refreshes before a policy's start, so deleting old rows leaves their statistics.

| option | why not |
| --- | --- |
| No write reopens a bucket before the start, exactly as there | Buckets are stored in the background here. A load of history would race with that, and freeze a random part of its rows. |
| Refuse the policy or the deletion | Thinning out history is what the policy is for. |
| **Only a deletion freezes them,** after storing them, in its own commit | |

A kept bucket needs a state of its own. Left as held, it would be computed again after any power cut or restore.
At first a deletion kept whatever its job had begun. Four deletions at once took each other's buckets, and one kept a bucket that had no rows yet. Waiting until all were held then made them take turns for ever, so statements that store buckets now take the aggregate's lock.

Keeping goes by the times that the condition covers, and not by the rows that were deleted. That freezes more buckets than needed, but none that TimescaleDB would refresh.

### Late rows before the commit

A deletion stores its buckets when it runs, and keeps them when it commits. A row that was saved in between showed in the aggregate, and then left it for good.
The first design had taken that for a write after the deletion, but queries had seen it before.

| option | why not |
| --- | --- |
| Keep the buckets at once, outside the transaction | A rollback would leave them kept. |
| Always hold the table's writers until the commit | A hold lapses when the client is idle, so no answer can rest on it. It would also stop the ingest for deletions that meet no late row. |
| Fail the commit with `40001` | Beside steady late rows no deletion would ever commit. |
| **The catalog refuses to keep a bucket that is not held. The session stores it again, and repeats the commit.** | |

That is right because the committed raw rows still include those that are being deleted. The test comes before the commit's own rows are applied, since they reopen every such bucket.
From its second try on, a statement or a commit holds the table's writers back, so steady late rows no longer fail it.
Expiry never had this gap: the catalog decides in one change that a window's buckets are held and that it expires.

## Old logs

A log of format 15 or 17 must give the state that it gave then, so the old rules could not be deleted. What `apply` reached is in `catalog/replay`. What only a leader or a session ran is gone.
`replay/tests.rs` has digests of the states after 24,000 random steps, which were taken before this change.

Nothing records all that the old trash has missed, so all of it is outdated. An aggregate that had stopped following resumes only if no window of its table has expired or returned since.
