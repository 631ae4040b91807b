# Tags that came in another order stopped a partition for minutes

**Found by** an independent test of storage.

**How it showed.** 700,000 meters were loaded, and then again under another tag, in falling order. The partition's queries failed for minutes, and again after a restart.

**Cause.** The series of a stem were kept in a sorted list, and each new one moved all those after it.

**Fix.** A stem whose list would have to move over 1,024 members gets a hash table instead.

**Test.** `tags_take_about_as_long_in_falling_order_as_in_rising` in `crates/store/tests/replica/skew.rs`.
