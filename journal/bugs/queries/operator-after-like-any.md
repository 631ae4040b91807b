# An operator after `LIKE ANY` was taken into its array

**Found by** an independent test of clients, beside PostgreSQL.

**How it showed.** `'T1' LIKE ANY (ARRAY['X%']) || 'T1'::text` was true, where PostgreSQL gives `falseT1`.

**Cause.** The parser reads a whole pattern after `ANY`, and so went on past the bracket.

**Fix.** Our grammar ends it there, for `ILIKE` and `ALL` too.

**Test.** The last query of `tests/sql/conditions.slt`.
