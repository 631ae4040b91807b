# Stored SQL was read under its reader's settings

**Found by** an independent test of tables, and one of aggregates.

**How it showed.** `DEFAULT CAST('2026-01-01' AS timestamptz)` stored another time for a writer in Tokyo. A view's `'now'` moved. A view of `tables` read `information_schema`, where its query read `system`. An aggregate swapped day and month once its bucket was stored.

**Cause.** Definitions keep their text, and only a default that was a bare literal was pinned down.

**Fix.** The planner reports each literal that it reads as a time, and the definition stores its value. Equal literals are told apart by trailing spaces: counting their uses took a label for a date. One literal that is read as two types, and the one ambiguous name, are refused. An aggregate is bound with its own order of dates. Defaults and views that 0.2.0 stored keep their text.

**Test.** The first four in `tests/test_stored_sql.py`.
