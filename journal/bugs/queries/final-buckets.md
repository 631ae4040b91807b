# Final buckets were wiped out, or stayed final for good

**Found** by an independent test of continuous aggregates, with no fault. Each of these lost buckets that could not be computed again:

- A refused late row opened an empty window. When that came back from the trash, it passed for the original.
- Windows came back to a table that the aggregate no longer followed.
- The aggregate's own windows came back from the trash after the raw rows had expired.
- A table that was made anew had one row in a window whose times had stored buckets.

Buckets also stayed final after the aggregate had met an empty table, or after over 512 separate windows had come back.
A bucket that began before the aggregate's retention was computed from a part of its rows.

**Cause.** The holdings knew the times of windows, and not which windows a bucket came from.

**Fix.** From format 17, a final bucket names the table that still has its windows, until they are purged. Only those windows open it.
A bucket in the aggregate's own trash is *shelved*, and not forgotten. Every expiry makes a bucket final, stored or not. The old rules hold until `FINISH UPGRADE`.

Keeping partition ids was weighed. It needs a piece of the timeline for each window, while a table's id lets neighbours merge, and says as much.

No id tells a new table that was loaded with the old rows from one with a stray row. Trusting every bucket in which it has a row would lose the rest of that bucket.
Trusting none would refuse late rows for good. So such buckets are computed, and opened only if that gives every stored row (`upkeep/revival.rs`).
That also serves the final buckets of 0.2.0 whose windows the upgrade cannot identify.

A first version held raw rows back only for a late row that came after the aggregate's window had expired. The model showed that one just before is lost likewise, also when both tables expire at once.

**Cost.** Restoring an aggregate over another table reads that table once. Raw rows wait for as long as an unstored bucket's window is in the aggregate's trash.

**Tests.** `tests/aggregates/test_final_buckets.py`, and the histories in `catalog/src/aggregates/lifetimes.rs`, which fail under the old rules.
