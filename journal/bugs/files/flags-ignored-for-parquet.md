# An import ignored flags for Parquet

**Found by** an independent test of a data engineer's day.

**How it showed.** `--null -9999` saved -9999 as a reading, and `--skip-footer` left out nothing. In CSV, that mark missed `-9999.0`.

**Cause.** Only the reader of CSV was given those flags, and it compared marks as texts.

**Fix.** `--null` applies to every format and to folders' names, and a number matches in any spelling. `CsvOptions::check_for` refuses the rest. It names every flag and every format, so a new one does not compile until it is decided.

**Tests.** `test_a_mark_for_null_holds_in_any_format_and_any_spelling_of_its_number` and `test_a_flag_that_parquet_would_ignore_is_refused`.
