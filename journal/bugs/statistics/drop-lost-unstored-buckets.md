# A dropped table took its aggregate's unstored buckets with it

**Found by** a reading of the manual's caveats.

**How it showed.** After `DROP TABLE ... CASCADE` and `RESTORE TABLE` of the aggregate, its latest buckets were missing. No refresh could store one that had not ended.

**Cause.** Without its table an aggregate has only what it has stored.

**Fix.** A drop of a table or a column first stores all buckets, ended or not. It gives up after 20 s or an error, since a drop must work on a full disk. [A backup](../backups/aggregate-restored-alone.md) does the same.

**Test.** `test_a_drop_first_stores_all_buckets_even_the_present_one`.
