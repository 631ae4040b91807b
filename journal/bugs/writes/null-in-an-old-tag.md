# An aggregate cannot store a null in what was a tag of its first table

**Found by** an independent test of the tools.

**How it showed.** After its table was made anew with that column outside the key, a refresh got `23502`.

**Cause.** The aggregate stores such a key as a tag, which cannot be null.

**Why it stays.** Nothing was built. The aggregate's own key cannot change. Refusing to restore it would hide its final buckets, and refusing the null would stop writes to a table that allows it.

**Test.** `test_an_aggregate_stores_a_null_in_what_was_a_tag_of_its_old_table` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): `COMPUTE FROM` refuses a query whose keys are not stored alike, with `42P16`. Equal buckets are no longer sought.
