# Rows that a default gave one key were not counted

An independent test of files found it. The count needed the whole key in the file. A default is the same throughout a batch, so the other columns now decide. `test_rows_that_a_default_gives_one_key_are_counted` shows it.
