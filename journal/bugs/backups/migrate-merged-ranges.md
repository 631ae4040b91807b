# `migrate` merged rows of different ranges

An independent test of the operator's tools found it. Each range was read back as soon as it was sent, and a later one could replace its rows if the ranges' time was not in the key. The whole table is now counted at the end, and too few rows fail the command. `test_migrate_fails_if_one_range_replaces_rows_of_another` shows it.
