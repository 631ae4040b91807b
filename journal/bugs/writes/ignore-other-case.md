# `--ignore p` also dropped `P`

An independent test of files found it. A flag now matches another case only if no column has its exact name. `test_ignore_spares_a_column_whose_name_differs_in_case` shows it.
