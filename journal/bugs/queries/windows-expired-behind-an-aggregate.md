# An open bucket lost rows while its aggregate was in the trash

**Found by** an independent test of the promises.

**How it showed.** `RESTORE TABLE` of a table, and seconds later of its monthly aggregate, counted 58 rows of 202.

**Cause.** An aggregate in the trash holds up no expiry.

**Fix.** It takes the windows of its unstored buckets back from the trash as it returns. Holding them meanwhile would have kept a drop from freeing them.

**Test.** `test_an_aggregate_gets_back_the_rows_of_its_open_bucket_that_expired_while_it_was_away`.
