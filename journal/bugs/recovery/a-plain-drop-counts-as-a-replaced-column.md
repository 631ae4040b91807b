# A recovery takes a plain drop of a column for a replacement

**Found by** an independent test of [an earlier fix](replaced-column-between-copies.md).

**How it showed.** A column was added, and much later an older one dropped between two copies, beside one insert. The restored table got `55000`. Before `FINISH UPGRADE` the cluster waited for an operator.

**Cause.** The catalog does not know whether the later column was filled from the dropped one.

**Open.** Counting only columns that were added after the oldest copy would miss an `UPDATE` between the copies into a column from before them, which would then read as null. The refusal loses nothing, and names the way out.

**Test.** `test_a_plain_drop_of_a_column_between_the_copies_holds_up_no_restore` is expected to fail.
