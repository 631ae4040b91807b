# A commit that failed half way left too few rows

Found by independent tests of transactions and of the clients.

**Cause.** Each partition got its deletions with its new rows, so a row that moved was lost if its new partition failed. A deletion of over 100,000 rows went before the new keys were checked, and a hang-up after it gave up the new rows. A new retention went before the rows, and refused them.

**Fix.** The commit first asks all partitions whether they would take their share. Rows that nothing replaces go last. A large deletion and its new rows run in a task that outlives the client. Rows go before a retention.

**Still open.** A large deletion is a tombstone over all that came before it, so it must precede the new rows, and a node that dies in between leaves neither. To list its keys would take as much memory as the table.

**Test.** `test_days_that_exchange_rows_lose_none_if_one_refuses_its_share`, `test_a_duplicate_key_is_found_before_a_large_deletion_is_saved`, `test_a_large_reload_is_completed_although_its_client_hangs_up_once_the_old_rows_are_gone` and `test_rows_that_wait_are_saved_before_a_retention_that_follows_them`.
