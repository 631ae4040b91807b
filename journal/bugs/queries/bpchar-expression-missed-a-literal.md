# An expression with a bpchar parameter missed a padded literal

**Found by** an independent test of the fixes to parameters.

**How it showed.** `coalesce($1, code) = 'E1 '` found no row.

**Cause.** The expression was trimmed, and the literal was not.

**Fix.** A value without a type is trimmed beside a `bpchar`. Beside an array without a type, neither side is.

**Test.** `test_a_bpchar_parameter_finds_such_a_varchar_through_an_expression`.
