# An import changed values, or skipped a file

**How it showed.** From Parquet, 2.7 was saved as 2, the text `1e50` as infinity, a number as a time in 1970, and an INT96 time in 2600 as one in
2015. A CSV file whose lines end in CR was all taken for its header: "ok: saved 0 rows". So was the only row of a file without a header.

**The causes.** The command had its own rules, on top of Arrow's casts, and went by a column's outer type. The header was checked only if a row followed.

**The fix.** Parquet's values go through the code that the server uses for `COPY` and Flight SQL. INT96 is read as microseconds. A carriage return outside
quotes is an error, as in PostgreSQL, the header is always sent, and only lines with nothing in them are passed over.

An export had two smaller faults. It replaced a device or a pipe by a file, and made a private file readable. It now refuses the first, keeps the mode, and syncs the folder.

**Tests.** From `test_parquet_values_are_saved_as_copy_would_save_them_or_refused` on, in `tests/files/test_import_export.py`.

**What it cost.** Some casts that lost information are refused, such as 5 into a `boolean`, or a time into a `bigint`.

**Review.** An independent review imported some forty kinds of Parquet column into each type, INT96 and five compressions, odd CSV, and exports of awkward text and floats.
It found that a list was saved as text which loses its structure (`["a, b", null]` as `[a, b, ]`), and that is now refused. It read that an export to `/dev/stdout`, when the
output goes to a file, would replace that link and say "ok", and that is refused too. The tests are `test_a_list_is_not_flattened_into_text` and
`test_an_export_does_not_replace_a_link_to_its_own_output`. It also found [a bug that is still open](import-batch-lands-after-a-later-one.md).
