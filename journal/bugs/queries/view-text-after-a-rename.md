# The catalog showed a view's text with the names from before a rename

**Found by** an independent test of the tables.

**How it showed.** The text from `pg_views` failed, or read another table.

**Cause.** A view keeps its text as it was written, beside what its names mean now.

**Fix.** The text is respelt as it is shown, so no format changes. A name is replaced in place where its meaning is certain. Beside `*`, `USING` or a clash of names, a subquery or an alias gives the table its earlier names. Printing the syntax tree would have lost comments and `ASOF`.

**Test.** `tests/definitions/test_view_definitions.py` runs the shown text of 25 views after five kinds of rename.
