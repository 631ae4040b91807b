# Columns that were added after a write made it larger

**How it showed.** This was found by reading, while limiting the size of writes. Four million buffered rows with no values, and an `ALTER TABLE` that added 254 columns, took a node of 512 MiB past twice its budget.

**The cause.** A replica gave every row in its buffer a null in each added column, and did the same to a logged write that was narrower than its table. The write's size had not counted those.

**The fix.** A chunk and a write simply lack such columns, as a segment does, and whoever reads them gets nulls.

**The tests.** `test_columns_that_are_added_after_a_write_take_no_memory_in_it`. The store's tests of added columns check the answers against its model.

**The cost.** None.

**Review.** An independent review mixed new columns, overwrites, deletes and checkpoints at random on three nodes, and held aggregates against a model after each step, and after a restart. It found nothing.
