# A parameter of a type that we lack was read as another value

**How it showed.** A parameter that was declared as `timetz` lost its offset, so `01:00+03` was equal to one o'clock in any zone. The bits `101` were cast to 101 instead of 5. The elements of a `character(n)[]` kept their padding, and matched other rows.

**Cause.** A parameter of such a type is treated as a quoted literal, and is read as whatever type its place needs.

**Fix.** `timetz`, `bit`, `varbit` and `money`, and their arrays, are refused with `0A000`. An array of `character(n)` is read element by element.

**Tests.** `test_a_parameter_of_a_type_that_we_lack_is_not_read_as_another_value` and `test_the_padding_in_an_array_of_characters_is_not_compared` in `tests/writes/test_values.py`.

**Cost.** Those types are refused also where their text would have meant the same.

**A second fix.** Other types, such as `uuid`, `jsonb`, `inet` and `"char"`, were still taken as they were sent, and a `name` was not cut. Drivers send the first three for text columns, so they are now read, and spelled as PostgreSQL casts them to text (`postgres/spelling.rs`). Those whose operators differ from text's may only be inserted or cast, and all types that are not listed there are refused. `test_a_parameter_of_a_type_that_is_held_as_text_is_spelled_as_in_postgres` and `test_a_parameter_whose_text_would_not_do_is_refused` show it. An `inet` that is saved now has its mask, and so differs from one that was saved before.

**Review.** An independent review sent some thirty declared types, and psycopg's own classes in both formats. No value was misread. But psycopg sends a UUID or an address in binary, which was still refused. `uuid`, `json`, `jsonb`, `inet` and `cidr` are now read in binary too (`test_such_a_parameter_is_read_in_binary_too`). A list of UUIDs that is inserted into a text column is refused, as any array is.

**Review.** An independent review tried the binary forms afterwards, with 900 random, malformed and misused values against PostgreSQL. None was misread. But a `uuid` is compared with an untyped literal as text, so one in capitals or without hyphens is not equal to it.

**A third fix.** The planner sees such a parameter as a text, so it cannot tell what would take its type. The statement is now prepared once more with a boolean in its place. If a literal then
cannot be read, or an untyped parameter or a column of the answer changes its type, it is refused with `0A000`. That holds for `name` and `"char"` too. A comparison with a text, which is what drivers send,
works as before, but costs a second call of a worker at each `Parse`. `test_a_parameter_whose_text_would_not_do_is_refused` and
`test_a_uuid_is_compared_with_text_and_with_its_like_but_lends_its_type_to_no_parameter` show it.

**Review.** An independent review sent some hundred ordinary uses of such parameters, in inserts, filters, lists and queries of the catalog, to builds with and without the third fix. Only those that give a literal or a column of the answer the parameter's type are newly refused.

**A fourth fix.** That review found that the boolean hides a literal which it can be compared with, such as `'true'`, and every literal of a statement that also uses the parameter as a text. PostgreSQL allows no such use of a `uuid`, but does of a `"char"` or a `name`.
Another stand-in would be hidden in the same way, so each use of such a parameter is now cast to its type in the statement's text, from which the planner learns it. That covers the expressions of `INSERT ... VALUES` too, which had no check.
It costs one more call of a worker at `Parse`, `system.queries` shows the casts, and outside queries of the catalog a parameter that is an array of either type is refused. The tests are `test_a_literal_beside_a_name_or_char_parameter_is_cut` and `test_a_write_cuts_a_literal_beside_a_char_parameter_too`.

**Review.** An independent review sent about 85 statements with each of four such parameters, and ten with arrays, to PostgreSQL and to builds with and without the fourth fix. They had `$1` in strings, comments and dollar quotes and beside `$10`, in `INSERT`, `DELETE` and `PREPARE`. The casts were never misplaced.
But they made `site = ANY ($1)`, `set_config`, `current_setting` and `ESCAPE $1` fail, which had worked. Nothing can take a parameter's type there, so those get no cast (`test_a_name_or_char_parameter_is_a_text_where_nothing_could_take_its_type`).
A `"char"` parameter is still newly refused as a column of a subquery or of `INSERT ... SELECT`, and so is `ILIKE $1` with a `name` if a value is beyond ASCII.

**Review.** Another independent review held 13 statements with such parameters against PostgreSQL, most of them in the places that now get no cast. It found no wrong answer. A subscript of a `name[]` gets `42804` and not `0A000`, as it did before.
That is open, and no fix was tried (`test_an_element_of_a_parameter_of_names_is_answered_or_refused_as_unsupported`).
