# Sort keys that became equal gave a wrong first_value, or a panic

**How it showed.** With `ORDER BY n = (SELECT a) DESC, n = (SELECT b) DESC, time DESC`, and both subqueries giving the
same value, `first_value` chose another row and `DISTINCT ON` panicked.

**Cause.** DataFusion's `first_value` and `last_value` drop a repeated key from one list and not from another. Two
places removed repeats beforehand, but keys can become equal later still, when a cached plan is filled in or an
expression is lowered.

**Fix.** Both are now the dialect's own ordered aggregates, as `nth_value` was, to which a repeated key is like any
other. The two places that removed repeats are gone.

**Test.** `sort_keys_may_turn_out_to_be_the_same` and `test_first_and_last_values_go_by_all_their_keys` in
`tests/queries/test_optimiser.py`.

**Cost.** Each row has its keys encoded as bytes, once for each column of a `DISTINCT ON`. The effect on speed was not
measured. Partial states of the two have another form between nodes.

**Review.** An independent review tried such keys in `array_agg`, `string_agg`, `lag`, a window's `first_value` and a sort
with a limit, with cached plans and in stages. Its two queries gave PostgreSQL's answers. It did not read the change.
