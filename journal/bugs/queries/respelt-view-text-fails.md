# A view's respelt text can fail

**Found by** an independent test of the [fix for renames](view-text-after-a-rename.md).

**How it showed.** `FROM"t"WHERE` lost its word breaks. `(WITH ... SELECT k FROM t) ORDER BY v` keeps the old `v`. `USING` with `GROUP BY` a key gets `42803` once the table has gained a column.

**Cause.** The text is respelt without the binder. Its search does not carry sort keys into a `WITH`, and the subquery that gives the earlier names has no key.

**Fix, in part.** Names that would touch get a space. No fix was tried for the other two.

**Test.** `test_the_definition_still_gives_what_the_view_does`. `test_the_definition_of_any_view_runs_after_a_rename` is expected to fail.
