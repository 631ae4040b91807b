# Commands named tables without their schemas

An independent test of the operator's tools found it. `migrate` copied whatever the `search_path` found, and took two tables for one if their joined names were alike. `TableName` now always has the schema, and such twins are refused. `test_the_search_path_of_neither_side_counts` and `test_no_table_is_left_out_for_its_name_in_silence` show it.
