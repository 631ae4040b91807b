# A rounded time replaced a reading that waited for its commit

Found by an independent test of the clients.

**Cause.** A partition holds a write's rounded rows against stored ones only, and a transaction's statements had become one write.

**Fix.** They are also held against the rows that wait.

**Test.** `test_a_rounded_time_replaces_no_reading_that_waits`.
