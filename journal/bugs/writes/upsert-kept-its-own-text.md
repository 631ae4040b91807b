# One upsert made an entry that no replica could apply

**Found by** an independent test of storage.

**How it showed.** Each key came twice in one statement, first with 16 kB of text. A node of 1 GiB took 4.3 GiB, and its replica failed, also after a restart.

**Cause.** A part is admitted by the text that it keeps of the rows from before its write. It was then applied with no limit, and kept all that the earlier parts had stored.

**Fix.** A part that keeps over 32 MiB is looked up in slices that share no key. Each goes straight to segments, and one commit takes them all in. The rows are those that 0.2.0 computes, so an entry that it logged can now be applied. Refusing the write at its leader would have left such a partition failed. The part waits for any merge that is under way.

**Test.** `a_part_may_keep_all_the_text_of_the_earlier_parts_of_its_write` in `crates/store/tests/replica/skew.rs`.
