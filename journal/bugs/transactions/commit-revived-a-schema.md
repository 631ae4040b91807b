# A COMMIT brought back a schema that another had dropped

Found by an independent test of transactions.

**Cause.** A schema exists as long as a table is in it, so that restored tables have theirs. Only the statement looked for it, and not the commit.

**Fix.** The catalog's leader refuses a definition after which a schema exists only by its tables, unless it existed before. No logged change has a new effect.

**Test.** `test_a_commit_brings_back_no_dropped_schema`.
