# `restore --as scratch.t` made a table in `public`

An independent test of the operator's tools found it. The name was set, and not the schema. A name that begins with a known schema now moves the table there. `test_a_table_is_restored_into_the_schema_that_its_new_name_has` shows it.
