# Parquet and `migrate` dropped a scale or a precision

**Found by** an independent test of the tools.

**How it showed.** The `numeric` 100 came back from Parquet as 100.0. A `timestamptz(0)` was migrated as a `timestamptz`, without a word.

**Cause.** An export writes a `numeric` as a double, and an import took Arrow's text of that. `migrate` took its types from the protocol, which has no modifiers.

**Fix.** The file's footer has the column's least scale, and an import restores it. A decimal type would carry it too, but would hand objects to the programs that now get doubles. `migrate` reads the declared types from the catalog, and lists those that the target cannot have.

**Test.** tests/files/test_carried_types.py.
