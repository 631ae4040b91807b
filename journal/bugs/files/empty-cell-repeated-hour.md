# An empty cell moved a reading by an hour

An independent test of files found it. With `--unpivot`, an empty cell was dropped before its series was noted as having had the time. It is noted now. `test_an_empty_cell_counts_as_a_pass_through_the_repeated_hour` shows it.
