# A file whose lines end in CR was skipped as its own header

**How it showed.** `COPY ... CSV HEADER` of such a file, as some spreadsheets write them, succeeded with `COPY 0`. PostgreSQL loads its rows.

**Cause.** Only LF ends a line, so the whole file was the first one. Without `HEADER` it failed, for having too many columns.

**Fix.** A header with a lone CR in it is refused with `22P04`.

**Test.** `test_a_file_whose_lines_end_in_cr_is_not_skipped_as_its_header` in `tests/test_syntax.py`.

**Cost.** None.
