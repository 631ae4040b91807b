# The catalog listed no operator, cast or aggregate, and lost a key's name

**Found by** a review of the documents.

**How it showed.** `pg_operator`, `pg_cast` and `pg_aggregate` were empty. `ON CONFLICT ON CONSTRAINT own` failed for a key of that name.

**Cause.** Nothing filled them, and the parser passed over the name.

**Fix.** They are filled from the tables by which queries are typed. A declaration keeps the name, from format 17 on. A name that is taken gives way to the usual one, since 0.2.0 accepted it and clients join by it.

**Test.** `test_the_catalog_lists_what_postgres_does` in `tests/queries/test_answer_forms.py`.
