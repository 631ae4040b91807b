# COPY took a lone CR for data, and an escaped one for the end of a line

**Found by** an independent test of the clients.

**How it showed.** `T1\rT2\rT3` was saved as one row of one column. A line that ended in a backslash, CR and LF was refused.

**Cause.** A lone CR was looked for only in a header and at a line's end, where one was cut off before escapes were read.

**Fix.** Any CR that is not quoted, escaped or at the end of its line is refused, as PostgreSQL refuses it among lines that end in LF.

**Test.** `test_copy_refuses_lines_that_end_in_cr_alone` in tests/writes/test_conversions.py, and the one after it.
