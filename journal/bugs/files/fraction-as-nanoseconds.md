# Milliseconds after a comma were nanoseconds

An independent test of files found it. To chrono, `%f` is a count of nanoseconds, and only `.%f` was mended. It is now a fraction wherever it stands. `test_a_fraction_of_a_second_may_follow_any_mark` shows it.
