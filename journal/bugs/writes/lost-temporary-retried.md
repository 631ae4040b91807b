# A retried DELETE reached the table that a lost temporary one had hidden

**Found by** a review of the fix for transactions.

**How it showed.** The first `DELETE` failed with `42P01`. The second emptied the lasting table.

**Cause.** The connection forgot the lost table once it had said so.

**Fix.** Its name stays taken until `DISCARD TEMP`.

**Test.** `test_a_transactions_lost_temporary_table_does_not_uncover_the_lasting_one` in `tests/definitions/test_identities.py`.
