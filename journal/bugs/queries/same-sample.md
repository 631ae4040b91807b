# TABLESAMPLE always drew the same rows

**Found by** a review of the known issues.

**How it showed.** Two samples without `REPEATABLE` were equal.

**Cause.** The seed was 0.

**Fix.** It is `now()`, which every node, and a query that is run again at its snapshot, agree on.

**Test.** The test of samples in tests/queries/test_structure.py.
