# A lone `DELETE` with a function took half of a concurrent `INSERT`

**Found by** an independent test of [the fix for other deletions](lone-deletion-took-half-a-commit.md).

**How it showed.** An `INSERT` had a row of an old series and one of a new series. A concurrent `DELETE ... WHERE sign(k) = 1` took only the first.

**Cause.** A log holds no expressions, so such a deletion lists the combinations of tags that pass at its snapshot. It was then logged blindly, and took the later rows of just those series.

**Fix.** A deletion with a list is never blind. Up to 100,000 rows it goes by their keys, as in a transaction. A larger one is committed with a guard, which fails if any row that it covers was written since the count.
Only then does it count again while it holds the table's writers back. Either way it takes just the rows of one snapshot.

| other options | why not |
| --- | --- |
| Refuse it if the partition has had a new series since | The catalog knows only of new *values* of a tag. A new combination, or an old series without a row in the range, goes unnoticed. |
| List again afterwards, and delete the rest | Queries see the half in between, and the second deletion can tear the next commit. |
| Always hold the writers | Most such deletions are of the past, and would stop a fleet's ingest for nothing. |

**Cost.** Such a deletion waits for the locks of rows. A large one whose range is being written holds the table's writers for one count, and gets `40001` if that takes over 30 s.

**Tests.** `tests/transactions/test_deletions_of_new_series.py`.
