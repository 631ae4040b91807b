# An import refused good work

**Found by** independent tests of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| It gave up at a lost reply once its table had gained a tag. | Any default in the key was taken for one that changes. | A literal is not. | `test_a_batch_is_sent_again_if_a_constant_fills_its_key` |
| `--key turbine` was told that the key is `(, turbine)`. | An ordinary table's time has an empty name. | `Definition::key` leaves it out. | `test_an_import_changes_a_row_of_an_ordinary_table_only_if_it_is_asked_to` |
| Seven decimals outside the key were "a binary value of 10 bytes", and Parquet's were cut. | Nanoseconds were appended to every time, and only the key's takes them. | Other times are rounded. | `test_nanoseconds_outside_the_key_are_rounded_as_by_sql` |
