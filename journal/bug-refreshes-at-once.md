# Refreshes of one view failed one another

Found by an independent check of clients' requests. Of eight at once, four or five got `40001`.

**Cause.** Each had three tries, and each round has one winner.

**Fix.** A refresh that has lost twice is done: the second winner read its rows after the first had ended, and so after this statement began. In a transaction there is one try, and its `COMMIT` can still get `40001`.

**Test.** `test_refreshes_at_once_all_succeed_and_have_their_clients_rows`.
