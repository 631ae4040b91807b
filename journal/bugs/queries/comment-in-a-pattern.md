# A comment in a regular expression was called malformed

**Found by** an independent test of dashboards.

**How it showed.** `'^s1(?#x)*'` got `2201B`, where PostgreSQL answers.

**Cause.** The translation did not know `(?#`.

**Fix.** It gets `0A000`, like the other forms that are not supported. To accept it, pruning by a prefix would have to see the quantifier behind it.

**Test.** The last in `tests/sql/differences.slt`.
