# A binary array parameter lost its lower bound

**How it showed.** `($1)[1]` gave 10 for `[0:1]={10,20}` sent in binary, where PostgreSQL gives 20. As text it was refused.

**Cause.** The lower bound was read and dropped.

**Fix.** Any bound but 1 is refused with `0A000`, and so are several dimensions, which used to get `22P02`.

**Test.** `test_a_binary_array_that_does_not_start_at_one_is_refused` in `tests/test_syntax.py`.

**Cost.** A driver that sends arrays from 0 must send them from 1.
