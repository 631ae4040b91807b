# A key of two zones put rows in the wrong group

**Found by** trying a suspicion from an independent test of dashboards.

**How it showed.** Grouped by whether Apia and Tongatapu have the same hour, 1,650 of 9,000 rows of 1920 were in the wrong group.

**Cause.** The store takes a key to be constant in a bucket if it is equal at both ends. Buckets are chosen by the offsets of 2024. With earlier offsets, each zone's hour changed once within a bucket, and so the key changed and changed back.

**Fix.** A key that goes by several zones gets no such buckets.

**Test.** `test_a_key_may_go_by_two_zones_whose_offsets_have_changed` in `tests/queries/test_grouping_keys.py`.
