# A join over many different tags was refused memory that it did not need

**How it showed.** A review compared long answers with those of an earlier build. A join that held 200,000 different tags of 96 bytes asked for 130 MB, and
failed with `53200`. The earlier build had held three times as many.

**The cause.** Since [scans stopped keeping large dictionaries](series-of-old-partitions-added-up.md), a batch gets its own copy of its tags. That copy was built in
several buffers of growing size. Once a batch has been sent, all of its buffers are parts of one message, and Arrow counts each as large as the whole.

**The fix.** The copy has one buffer.

**The test.** `test_a_join_holds_many_different_tags_in_little_more_memory_than_they_take`.

**The cost.** Such tags are copied once more.

**Review.** An independent review tried 100,000 different tags of up to 183 bytes, in a scan and in a join. All came back unchanged. It did not measure their memory.
