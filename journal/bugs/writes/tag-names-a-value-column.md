# Points whose tag named a value column replaced one another

**Found by** an independent test of the clients.

**How it showed.** After `ADD COLUMN host`, two hosts' points got 204, and one was left.

**Cause.** Such a tag was taken for a field.

**Fix.** Such a line may change no value that its key holds, just as one whose time was rounded. Refusing it outright would have dropped all that a single host sends.

**Test.** `test_points_that_only_a_value_column_tells_apart_do_not_replace_one_another` in tests/writes/test_conversions.py.
