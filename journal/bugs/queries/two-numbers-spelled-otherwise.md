# Two rare numbers are spelled otherwise than in PostgreSQL

**How it showed.** The differential test sent 97,472 queries to a4b3a0f, with seeds 928185644 to 928185660, and three answers differed.

- `log10(22026.465794806717::numeric)` is `4.342944819032518`, where PostgreSQL has one more digit.
- `to_char('-0'::float4, '99.9EEEE')` is ` 0.0e+00`, where PostgreSQL keeps the sign.
- The third multiplied a `bigint` beyond 2^53 by `2.0`, which is [held as a double](../../../docs/sql.md), as documented.

**Cause.** The logarithm's scale goes by an estimate of its size. PostgreSQL makes that from the first two groups of four digits, and we made it from 17 digits, so just above e^10 the two differed.
`to_char` went through a `numeric`, which has no negative zero.

**Fix.** The estimate uses the same digits, and the sign is put in afterwards. The third went when [literals became numerics](../../decimal-literals.md). `tests/queries/test_syntax.py` has both cases.
