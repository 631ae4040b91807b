# A column named like the stored key sent a change to another row

**Found by** an independent test of tables, and one of operations.

**How it showed.** With a column `"stored column 0"`, `UPDATE` and `DELETE` changed other rows than they named.

**Cause.** They select the key by that name, and the user's column won.

**Fix.** The name is one that no column of the table has.

**Test.** `test_a_column_is_not_taken_for_the_key_by_its_name` in `tests/definitions/test_identities.py`.
