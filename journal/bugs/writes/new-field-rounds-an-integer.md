# A new field rounded a long integer

**Found by** an independent test of the clients.

**How it showed.** `9007199254740993i` and `2.5` for one new field stored 9007199254740992.

**Cause.** Any mix of integers and floats made a double.

**Fix.** It makes a `numeric` if a double would round one of them.

**Test.** `test_a_new_field_keeps_both_a_long_integer_and_a_fraction` in tests/writes/test_conversions.py.
