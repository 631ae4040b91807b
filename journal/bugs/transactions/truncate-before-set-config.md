# A TRUNCATE before set_config emptied another schema's table

**Found by** an independent test of tables.

**How it showed.** `TRUNCATE t; SELECT set_config('search_path', ...)` emptied the table of the new path.

**Cause.** The truncation waited for the end of its message, and its name was looked up then.

**Fix.** It runs before a call of `set_config`, as it does before `SET`.

**Test.** `test_a_truncate_goes_by_the_search_path_that_it_was_sent_under` in `tests/definitions/test_identities.py`.
