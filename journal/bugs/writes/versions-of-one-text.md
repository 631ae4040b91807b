# A text that was often replaced made a merge that failed its replica

**Found by** an independent test of storage.

**How it showed.** One key's text of 12 MB was replaced 400 times, among short rows. Merging took 4.3 GiB, and the replica failed.

**Cause.** A plot of one key cannot be halved, and was read with no limit. The guard against that went by a segment's mean row, and so did the size of a block.

**Fix.** A key's versions are written as they are read, and the guard is gone. A block ends by the text that it really has.

**Test.** `the_versions_of_one_long_text_among_short_rows_are_not_merged_all_at_once` in `crates/store/tests/replica/skew.rs`.
