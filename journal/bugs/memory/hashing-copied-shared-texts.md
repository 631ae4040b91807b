# Noting the rows that were sent took gigabytes

**How it showed.** A review of [answers that go on](../queries/rolling-restart-failed-long-answers.md) joined 300 rows to a text of 6 MB. The query had run in a node of 1 GiB
before, and now failed with `53200`, though no node was lost.

**The cause.** Rows are copied to be hashed, up to 256 at a time. Their number was judged by the size of the rows before them. After one short row, 256 long ones
were copied at once, though in the batch they shared one text.

**The fix.** The rows are measured before they are copied, and halved until they take 1 MiB or are one.

**The test.** `test_noting_the_rows_that_are_sent_makes_no_copies_of_a_long_text_that_many_share`.

**The cost.** One more pass over the lengths of the texts.

**Review.** An independent review read the change, and tried an answer of 1,000 rows with arrays, nulls and twenty texts of 2 MB on a node of 1 GiB. It came whole. No node was lost meanwhile.
