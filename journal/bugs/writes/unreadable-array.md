# An array was saved that could not be read

An independent test of the clients found it: 40000 in a `smallint[]` failed every later read. Ranges are checked as an Arrow array is built, and storing made only text. Storing now builds one too. Rows that were saved so must still be overwritten. `test_an_array_that_could_not_be_read_is_not_saved` shows it.
