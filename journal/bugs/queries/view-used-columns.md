# DROP COLUMN took views that did not use the column

**Found by** an independent test of tables.

**How it showed.** Dropping `b.note` with `CASCADE` dropped a view of `a.note`.

**Cause.** A view's columns were guessed from the words of its text.

**Fix.** The binder notes what each name, `*` and `USING` stands for.

**Test.** `test_a_dropped_column_takes_just_the_views_that_use_it` in `tests/definitions/test_stored_sql.py`.
