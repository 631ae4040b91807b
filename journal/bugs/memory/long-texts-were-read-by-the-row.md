# Reading long texts took any amount of memory

**How it showed.** The fuzzer of writes saved 524 rows with a text of 1 MB each, and `count(note)` then took a node of 512 MiB past 1 GiB. So did any query whose replicas filtered rows and kept the text. Any reader could send either.

**The cause.** Batches were counted in rows. The store's aggregates gathered 2,048 before they added any, an excerpt held 8,192 or more, and DataFusion's filter gathers 8,192 before it gives any.

**The fix.** An aggregate adds its rows once they take 4 MiB. A question that reads a text value has no excerpts. On the replicas, a filter that gives text passes each batch on, and a stand-in joins them up to 4 MiB.

**The test.** `test_long_texts_are_aggregated_and_filtered_within_a_nodes_memory`.

**The cost.** A panel over a text value reads the edges of its window at each refresh.

**Review.** An independent review held scans, filters, limits, windows, joins and aggregates of texts of up to 1.5 MB against a model, on three layouts and at old snapshots, amid overwrites, deletions, added columns, kills and repairs.
No answer was wrong. It added the store's `long_texts_in_parts_follow_the_model_through_deletions_and_added_columns`, and read the stand-in for a lost limit or a changed order.
