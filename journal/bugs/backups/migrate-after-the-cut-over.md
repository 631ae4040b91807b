# `migrate` overwrote newer values

A review of the manual found it. Two differing values do not say which is newer. Asking for a flag every time would fail the ordinary second run, so each run keeps a receipt of what it left in each range. A range that still matches is overwritten, and any other needs `--overwrite`. `test_a_value_that_a_client_has_corrected_in_the_target_is_kept` shows it.
