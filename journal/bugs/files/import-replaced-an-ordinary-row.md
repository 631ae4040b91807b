# An import replaced an ordinary table's row, where SQL gets `23505`

**Found by** a reading of the manual.

**Cause.** As [for lines](../clients/a-line-replaced-an-ordinary-row.md): a `COPY` with an `ATTEMPT` must be able to repeat a row, and went by the table's unused `on_duplicate`.

**Fix.** The node holds such a `COPY` to `'match'`, so a rerun succeeds. `--on-duplicate replace` asks for more.

**Test.** `test_an_import_changes_a_row_of_an_ordinary_table_only_if_it_is_asked_to`.
