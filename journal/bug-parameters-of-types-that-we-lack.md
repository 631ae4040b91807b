# A parameter of a type that we lack was read as another value

**How it showed.** A parameter that was declared as `timetz` lost its offset, so `01:00+03` was equal to one o'clock in any zone. The bits `101` were cast to 101 instead of 5. The elements of a `character(n)[]` kept their padding, and matched other rows.

**Cause.** A parameter of such a type is treated as a quoted literal, and is read as whatever type its place needs.

**Fix.** `timetz`, `bit`, `varbit` and `money`, and their arrays, are refused with `0A000`. An array of `character(n)` is read element by element.

**Tests.** `test_a_parameter_of_a_type_that_we_lack_is_not_read_as_another_value` and `test_the_padding_in_an_array_of_characters_is_not_compared` in `tests/test_values.py`.

**Cost.** Those types are refused also where their text would have meant the same.

**Still open.** Other types, such as `uuid`, `jsonb`, `inet` and `"char"`, are still taken as they were sent, where PostgreSQL would spell them anew, and a `name` is not cut. Drivers send the first three for text columns, so they are not refused. No attempt was made to write their readers.
