# PURGE TRASH destroyed another schema's table

**Found by** an independent test of tables.

**How it showed.** `DROP TABLE t` dropped `work.t`, and `PURGE TRASH OF t` destroyed `public.t`.

**Cause.** The trash's commands ignored `search_path`.

**Fix.** They follow it. A purge is refused if a table further along the path was dropped later than the first. With a path that lacks `public`, that schema must now be written.

**Test.** `test_the_trash_goes_by_the_search_path` in `tests/definitions/test_identities.py`.
