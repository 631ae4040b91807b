# A duplicate key failed the good statements before it

Found by an independent test of the clients. The third statement's `23505` was given to the first.

**Cause.** A batch is one write, and a partition does not say which key it has.

**Fix.** A refused batch is halved until the statement is found.

**Test.** `test_a_duplicate_key_in_a_batch_leaves_the_statements_before_it_saved`.
