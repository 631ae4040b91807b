# An import's retry duplicated rows

An independent test of files found it. A batch whose reply was lost was sent again, but a key with `DEFAULT now()` is new each time. The import now stops, and says that the batch may have been saved. `test_a_lost_reply_duplicates_no_row_whose_time_is_a_default` shows it.
