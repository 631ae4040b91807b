# PURGE TRASH still destroyed another schema's table

**Found by** an independent test of the clients.

**How it showed.** With `work.r` in the trash and `public.r` live, `PURGE TRASH OF r` destroyed `work.r`.

**Cause.** Only a later drop further along the path made the name ambiguous.

**Fix.** So does a live table there, and a later drop does whether or not the first schema has a live one.

**Test.** `test_a_purge_spares_a_table_that_its_name_no_longer_means` in `tests/definitions/test_identities.py`.
