# `--create` made a number of a Parquet text

An independent test of files found it: a meter called `1001` left the key, so one file replaced another's rows. Types were guessed as for CSV. A text of a typed file is now never a number. `test_a_parquet_text_of_digits_stays_a_text_and_tells_meters_apart` shows it.
