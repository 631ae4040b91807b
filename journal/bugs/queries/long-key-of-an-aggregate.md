# An aggregate could not store a key of over 4 KiB

**Found by** an independent test of aggregates.

**How it showed.** A refresh got `54000`, so the raw rows could not expire.

**Cause.** A key that is no tag of the raw table has a hidden tag with its whole text.

**Fix.** A longer text is replaced there by its SHA-256. The value itself is stored beside it, as before.

**Test.** `test_buckets_with_keys_that_are_too_long_for_tags_outlive_their_rows`.
