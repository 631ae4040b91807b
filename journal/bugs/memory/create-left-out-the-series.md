# `import --create` left a file's series out of the key

**Found by** importing a sample with its columns in another order.

**How it showed.** With `time,kw,turbine` and a file for each turbine, the second file replaced the first.

**Cause.** Only texts before the first number join the key, and the time alone told one file's rows apart.

**Fix.** If the time would be alone, and a text is the same in every row, the command asks for `--key`. Taking that text unasked would put a status in the key. An id that is a number is still taken for a reading.

**Test.** `test_a_text_that_may_name_the_files_series_is_not_left_out_of_the_key_unasked`.
