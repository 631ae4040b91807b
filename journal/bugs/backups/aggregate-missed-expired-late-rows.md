# A restored aggregate missed late rows that had expired

**Found by** an independent test of the operator's tools.

**How it showed.** Corrections that came while it was away were not in its final buckets, although their windows were in the trash.

**Cause.** It [took back](../queries/windows-expired-behind-an-aggregate.md) only the windows of unstored buckets. But it had heard of no write meanwhile.

**What failed.** Taking back all windows that expired while it was away mended this. But an independent test showed that some had taken a deletion in the trash. Every aggregate of the table then lost those final buckets, even one that had never been dropped. That was worse than the bug, and was taken out.

**Test.** `test_an_aggregate_gets_the_late_rows_that_came_and_expired_while_it_was_away` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): an aggregate follows its table from the trash, and holds up its expiry. The test passes.
