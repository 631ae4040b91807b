# Refreshes of one view failed one another

Found by an independent check of clients' requests. Of eight at once, four or five got `40001`.

**Cause.** Each had three tries, and each round has one winner.

**Fix.** A refresh that has lost twice is done: the second winner read its rows after the first had ended, and so after this statement began. A transaction that has lost runs its refresh again at its commit. A later test found that this took another view after `SET search_path`, so it must now be the transaction's only one, of the same view, under the same settings.

**Still open.** One that has written since still gets `40001`. To run its refresh again would show those writes, and to keep its copy could take away rows that the other refresh has confirmed.

**Test.** `test_refreshes_at_once_all_succeed_and_have_their_clients_rows` and `test_a_transactions_refresh_commits_although_another_has_ended_first`.
