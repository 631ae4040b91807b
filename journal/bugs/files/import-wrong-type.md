# An import saved integers' bits as doubles

An independent test of files found it. Binary `COPY` checks only a field's length, and the import read the definition once. Now a second connection to the same node compares the types after each `COPY` has bound its columns, and before a row is sent. An option of `COPY` would be simpler, but nodes of 0.2.0 would refuse it during an upgrade. A type that is changed and changed back within that instant would pass. `test_an_import_stops_if_a_column_gets_another_type` shows it.
