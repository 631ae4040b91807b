# A late write undid its correction once its table had got a tag

**Found by** an independent test of writes.

**How it showed.** A line was stuck on a link, and its client hung up. Another line added a tag to the table. The correction was saved, and the stuck line then undid it.

**Cause.** The leader [compared the two writes' tags](../../overtaken-writes.md) by position, as if an added tag came last. It goes before the last, so different tags were compared, and shared no value.

**Fix.** Writes with unequal numbers of tags may share a key whenever their times overlap.

**Tests.** `test_nor_does_it_once_its_table_has_got_a_tag` and `batches_meet_if_they_share_a_value_of_each_tag_or_differ_in_their_tags`.
