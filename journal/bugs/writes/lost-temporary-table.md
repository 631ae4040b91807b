# A DELETE from a lost temporary table emptied the lasting one

**Found by** an independent test of tables.

**How it showed.** A forced recovery ended a temporary table of an open transaction. Its name then led to the table that it had hidden.

**Cause.** Only committed temporary tables were checked, and a table that could not be shown was passed over.

**Fix.** The transaction's statements fail until it is rolled back. If only a statement's own snapshot brings the loss, the name leads to no table there.

**Test.** `test_a_transactions_lost_temporary_table_does_not_uncover_the_lasting_one` in `tests/definitions/test_identities.py`.
