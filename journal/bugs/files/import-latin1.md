# An import read latin1 otherwise than COPY

**Found by** a review of the fix of `COPY`.

**How it showed.** The byte 0x80 was `€` in an import, and a control character in `COPY`.

**Cause.** The import went by the web's names.

**Fix.** Both use `Charset`. Whoever has such a byte hardly means a control character, so the import stops and names `windows-1252`.

**Test.** `test_latin1_is_read_as_copy_reads_it_or_refused` in tests/files/test_import_forms.py.
