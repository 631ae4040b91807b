# `migrate` of an ordinary table with a key gave a syntax error

**Found by** an independent test of the fixes of writes.

**How it showed.** It said `syntax error at or near """"`, where a table without a key is told to move by a backup.

**Cause.** Such a table has no time, and the empty name passed for a column of its key.

**Fix.** A table without a time gets the same advice.

**Test.** `test_what_is_beyond_a_table_of_readings_is_carried_or_named`.
