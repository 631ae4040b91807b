# A change of type misread a default, and a `USING`

**Found by** an independent test of a data engineer's tools.

**How it showed.** `hold integer DEFAULT '10'` became an interval of minutes, and new rows got ten seconds. `DROP factor, ADD factor DEFAULT 1, ALTER energy TYPE bigint USING energy * factor` saved 7 for 7,000.

**Cause.** Both are kept as text, and were read after their meaning had changed: the default as the new type, and the `USING` with the statement's earlier steps made. Only converted columns were guarded.

**Fix.** A default keeps its type and is cast, or gets `42804` where PostgreSQL has no assignment cast. A `USING` may read no name whose column an earlier step has changed. That is found by comparing the definitions, so a new kind of step needs no entry in a list.

**Test.** `default_with_a_cast` and `default_without_a_cast` in `tests/definitions/test_rewriting.py`, and `test_no_using_reads_a_column_that_has_taken_anothers_name`.
