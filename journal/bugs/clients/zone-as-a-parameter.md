# A bucket's zone could not be a parameter without a type

**Found by** an independent test of an analyst's queries.

**How it showed.** psycopg's `time_bucket('1 day', time, %s)` got `22007` for `Europe/Berlin`.

**Cause.** Such an argument was always an origin.

**Fix.** If the bound value names a zone, the statement is prepared again with a text. Making it a text from the start would have broken drivers that bind an origin by the described type. So those, such as asyncpg, still need `$1::text` for a zone.

`EXECUTE` does the same for a literal. A zone changes the type of a `timestamp`'s or a `date`'s bucket, so if the client has been told the statement's columns, a `timestamp`'s bucket is cast back. No `date` can hold the start of another zone's day, so that still fails.

**Test.** `test_a_buckets_zone_may_be_a_parameter_without_a_type` and those after it in `tests/queries/test_answer_forms.py`.
