# Some rare forms failed needlessly

**Found by** reviews beside PostgreSQL.

**How it showed.** Seven forms of syntax, and a subscript of a `name[]` parameter, got errors as if they were mistakes. An operand beside a constant null could fail.

**Cause.** The parser lacks those forms, the parameter had no type, and no rule folded such a call.

**Fix.** Each form is answered or gets `0A000`. The parameter is an array of texts. A strict call with a constant null is null.

**Test.** `tests/queries/test_rare_forms.py`.
