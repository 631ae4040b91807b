# Flushes and merges of wide or long rows took gigabytes

**How it showed.** Flushing 200,000 series of a table with 254 values took 3.6 GiB. Merging 600 MB of texts of 100 kB killed a node of 512 MiB.

**The cause.** The writer kept 64 bytes for each series, period and column until the segment was finished. Plots and blocks were limited by their rows, however long those were.

**The fix.** If the summaries would take over a sixteenth of the largest segment, the writer reads its inputs again, some rosters at a time, as a rollup does. Plots are halved by their
bytes too, and a block ends at about 8 MiB. A rollup counts its columns. The replaced versions of one key cannot be parted, so long ones count several times towards the size of a merge.

**The tests.** `test_many_series_of_a_wide_table_are_summarised_within_a_nodes_memory`, `test_a_text_that_is_sent_once_for_all_rows_is_saved_within_a_nodes_memory` and
`test_the_versions_of_one_long_row_are_merged_within_a_nodes_memory`. The store's tests against its model use small segments, and so check the second reading's summaries.

**The cost.** Such a segment's inputs are read twice.

**Review.** An independent review compared the answers from summaries that were added up in the second reading with those from before the flush, with replaced and deleted rows and text.
It also hid 130 versions of a row of 10 MB among short rows. Both held.
