# `import` misread three more forms

**Found by** an independent test of the fixes of imports.

| how it showed | cause | fix and test |
| --- | --- | --- |
| With `--repeated-hour in-order`, a duplicated line moved the rest of the first pass by an hour. | [The last fix](in-order-misdated-an-hour.md) took a clock that stood still for one that had gone back, as it is in hourly data. | That now holds only if the series' last step was as long as the hour. Otherwise the line is refused. `test_a_line_that_may_be_a_duplicate_or_begin_the_second_pass_is_refused` |
| `T08:00-09:00`, and periods of unequal lengths, were read as times with offsets. | [Periods](imports-took-whatever-sql-reads.md) were looked for only after a space, and had to have one length. | They may follow a `T`. They also count if each ends within its day, and one begins where the one above ends. `test_nor_is_the_end_of_a_period_of_whole_hours_that_is_written_otherwise` |
| For Parquet, `--null '1900-01-01 00:00'` matched nothing. | Arrow read the marks, and wants seconds. | They are read as SQL reads times. `test_a_mark_for_null_needs_no_seconds_in_parquet` |

The first fix took such a line for a duplicate. An independent test of it lost a reading that way: in an hourly file with one more row, `01:00, 01:40, 02:00, 02:00`, the second 02:00 replaced the first.
To compare the two lines' values would still be a guess, since an idle meter repeats its value.

A file whose only clock is `T08:00-09:00` is still read as ISO 8601 has it, as a time in Alaska. Nothing in it says otherwise.
