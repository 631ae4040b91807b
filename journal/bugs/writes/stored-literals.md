# Stored SQL was read under its reader's settings

**Found by** an independent test of tables, and one of aggregates.

**How it showed.** `DEFAULT CAST('2026-01-01' AS timestamptz)` stored another time for a writer in Tokyo. A view's `'now'` moved. A view of `tables` read `information_schema`, where its query read `system`. An aggregate swapped day and month once its bucket was stored.

**Cause.** Definitions keep their text, and only a default that was a bare literal was pinned down.

**Fix.** The planner reports each literal that it reads as a time, and the definition stores its value. Equal literals are told apart by trailing spaces: counting their uses took a label for a date. One literal that is read as two types, and the one ambiguous name, are refused. An aggregate is bound with its own order of dates. Defaults and views that 0.2.0 stored keep their text.

**Test.** The first four in `tests/definitions/test_stored_sql.py`.

**Still open** are those of 0.2.0, and no fix can give a default its author's meaning. One default was created on 0.2.0 in UTC and in Tokyo: the stored texts were equal, and no file of the node had the zone. Reading both in UTC would move the values of those who work only in Tokyo, which are right today. A view keeps its zone, and only its `'now'` and `'today'` move. Stopping those was not built, since it would freeze dashboards that work (`test_an_old_default_means_one_time_in_every_zone`).
