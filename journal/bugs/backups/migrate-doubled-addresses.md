# A repeated `migrate` doubled rows with an `inet`

**Found by** an independent test of the tools.

**How it showed.** 0.2.0 had copied a table from PostgreSQL. Running `migrate` again added each host's row a second time, and then failed its comparison.

**Cause.** [An earlier fix](migrate-changed-texts.md) dropped the `/32`, which made other keys.

**Fix.** A column whose hosts all have masks in the target goes on with masks. With both forms in a key, or in a table without one, it stops before it sends a row.

**Test.** `test_a_migration_that_the_previous_release_began_doubles_no_address`.
