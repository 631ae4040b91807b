# A file whose lines end in CR was skipped as its own header

**How it showed.** `COPY ... CSV HEADER` of such a file, as some spreadsheets write them, succeeded with `COPY 0`. PostgreSQL loads its rows.

**Cause.** Only LF ends a line, so the whole file was the first one. Without `HEADER` it failed, for having too many columns.

**Fix.** A header with a lone CR in it is refused with `22P04`.

**Test.** `test_a_file_whose_lines_end_in_cr_is_not_skipped_as_its_header` in `tests/queries/test_syntax.py`.

**Cost.** None.

**Review.** An independent review sent 28 files with other line ends to `COPY` in four forms, beside PostgreSQL, and to `trefoil import`. It also ended comments with CR in SQL, in the shell and in line protocol. No header hid a row. It found three related faults:

- Without a header, lines that end in CR CR LF, as Python writes a CSV file in text mode on Windows, were saved with a CR in their last field. They now get `22P04`.
- In CSV, the rows after a line of only `\.` were skipped without an error, as up to PostgreSQL 17. They now get `22P04`. The mark is still taken at the end, where older clients send it.
- In line protocol, a comment that ended in CR hid all such lines after it, and the write succeeded. A comment now ends there, and several such lines are an error, as they were without it.

`test_a_csv_gets_no_cr_added_to_a_key_and_loses_no_rows_after_an_end_mark` fails without the first two changes. The third was seen on a real node before and after, and has `a_comment_does_not_hide_the_lines_after_it_that_end_in_cr`.
A CR in the middle of a field is still data without quotes, and a header with a quoted CR in it is refused. PostgreSQL does the opposite in both.

**Review.** A second independent review sent ordinary files with CRLF, quoted line ends and a last end mark, whole and a byte at a time. None was refused. But a last field that ended in a backslash still got the CR of CR CR LF, since the backslash
passed for an escape in CSV, and when it was itself escaped. That now gets `22P04` too, as `test_a_key_that_ends_in_a_backslash_gets_no_cr_added` shows, which fails without the change.

**Review.** A third independent review held 176 files of text and CSV against PostgreSQL, with backslashes and CRs in the last field, with LF and CRLF, whole and a byte at a time. No row was stored otherwise. Only files with a raw CR after an escaping backslash,
just before LF or the end of the data, were refused. A line like that was refused before the last change too. That is open, and no fix was tried (`test_a_line_of_text_may_end_in_an_escaped_cr`).
