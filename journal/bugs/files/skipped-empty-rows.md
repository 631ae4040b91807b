# `--skip-footer` dropped a reading

An independent test of files found it. The two flags counted empty rows differently. Both now count them, since a user who does not is told of a bad row, where the other mistake loses a good one in silence. `test_empty_rows_count_among_those_that_are_skipped` shows it.
