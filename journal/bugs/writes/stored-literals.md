# Stored SQL was read under its reader's settings

**Found by** an independent test of tables, and one of aggregates.

**How it showed.** `DEFAULT CAST('2026-01-01' AS timestamptz)` stored another time for a writer in Tokyo. A view's `'now'` moved. A view of `tables` read `information_schema`, where its query read `system`. An aggregate swapped day and month once its bucket was stored.

**Cause.** Definitions keep their text, and only a default that was a bare literal was pinned down.

**Fix.** The planner reports each literal that it reads as a time, and the definition stores its value. Equal literals are told apart by trailing spaces: counting their uses took a label for a date. One literal that is read as two types, and the one ambiguous name, are refused. An aggregate is bound with its own order of dates. Defaults and views that 0.2.0 stored keep their text.

**Test.** The first four in `tests/definitions/test_stored_sql.py`.

**Those of 0.2.0** cannot be given their authors' meaning. One default was created on 0.2.0 in UTC and in Tokyo: the stored texts were equal, and no file of the node had the zone. Now every default's literals are read in UTC as it runs, which changes nothing for a new one, and so needs no conversion of catalogs or backups. That moves the values of those who work only in Tokyo, so `status` lists such defaults until they are set again. A view keeps its zone, and only its `'now'` and `'today'` move. Stopping those would freeze dashboards that work, so they are listed too (`tests/upgrades/test_old_defaults.py`).
