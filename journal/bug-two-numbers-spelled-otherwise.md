# Two rare numbers are spelled otherwise than in PostgreSQL

**How it showed.** The differential test sent 97,472 queries to a4b3a0f, with seeds 928185644 to 928185660, and three answers differed.

- `log10(22026.465794806717::numeric)` is `4.342944819032518`, where PostgreSQL has one more digit.
- `to_char('-0'::float4, '99.9EEEE')` is ` 0.0e+00`, where PostgreSQL keeps the sign.
- The third multiplied a `bigint` beyond 2^53 by `2.0`, which is [held as a double](../docs/sql.md), as documented.

**Still open.** The first two were found last of all, with no time left to try a fix and check it. Their causes were not traced.
`test_a_rare_number_is_spelled_as_in_postgresql` is expected to fail for each.
