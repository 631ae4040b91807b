# An import changed values, or skipped a file

**How it showed.** From Parquet, 2.7 was saved as 2, the text `1e50` as infinity, a number as a time in 1970, and an INT96 time in 2600 as one in
2015. A CSV file whose lines end in CR was all taken for its header: "ok: saved 0 rows". So was the only row of a file without a header.

**The causes.** The command had its own rules, on top of Arrow's casts, and went by a column's outer type. The header was checked only if a row followed.

**The fix.** Parquet's values go through the code that the server uses for `COPY` and Flight SQL. INT96 is read as microseconds. A carriage return outside
quotes is an error, as in PostgreSQL, the header is always sent, and only lines with nothing in them are passed over.

An export had two smaller faults. It replaced a device or a pipe by a file, and made a private file readable. It now refuses the first, keeps the mode, and syncs the folder.

**Tests.** The last three in `tests/test_import_export.py`.

**What it cost.** Some casts that lost information are refused, such as 5 into a `boolean`, or a time into a `bigint`.
