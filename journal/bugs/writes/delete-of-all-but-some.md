# A DELETE of all but some keys stopped the queries of other tables

**Found by** an independent test of storage.

**How it showed.** `NOT IN` of 20,000 constants, over 100,000 meters, held the threads that apply entries for 50 s.

**Cause.** Each of a tag's values was held against each of the set's intervals.

**Fix.** The intervals are sorted once, and searched. Queries go through the same function.

**Test.** `deleting_all_but_many_keys_takes_about_as_long_as_writing_them` in `crates/store/tests/replica/skew.rs`.
