# A binary array parameter lost its lower bound

**How it showed.** `($1)[1]` gave 10 for `[0:1]={10,20}` sent in binary, where PostgreSQL gives 20. As text it was refused.

**Cause.** The lower bound was read and dropped.

**Fix.** Any bound but 1 is refused with `0A000`, and so are several dimensions, which used to get `22P02`.

**Test.** `test_a_binary_array_that_does_not_start_at_one_is_refused` in `tests/queries/test_syntax.py`.

**Cost.** A driver that sends arrays from 0 must send them from 1.

**Review.** An independent review sent twenty binary arrays to Trefoil and to PostgreSQL, and asked for other bounds by literals, slices, `array_fill` and `int2vector`. No bound was lost. But the array's element type was dropped in the same way, so a `real`
of 1 was the integer 1065353216. A count that was too low dropped elements, and a negative one gave an empty array. These now get `42804` and `22P03`, as `test_a_binary_array_is_not_read_as_another_type_or_length_than_it_has` shows,
which fails without the change. The kinds of text still pass for one another, and so does a type that is unknown.

**Review.** A second independent review had psycopg send sixteen kinds of binary array to five queries. The new checks refused none.
