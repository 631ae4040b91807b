# An ingest ignored search_path

**Found by** an independent test of the clients.

**How it showed.** With another schema on the path, it overwrote a row of `public`'s table.

**Cause.** It always named `public`.

**Fix.** It names the schema that its client gives, or none.

**Test.** `test_an_ingest_goes_by_the_search_path` in tests/writes/test_conversions.py.
