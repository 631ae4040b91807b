# Outdated buckets went wrong when their table was made anew

**Found by** an independent test of aggregates.

**How it showed.** Within five minutes of a `DELETE`, a new table with one day of rows wiped out twenty days of buckets. One without the deleted days made those final, with the deleted rows.

**Cause.** An outdated bucket's stored rows say nothing sure, so the catalog went by whether the new table had a window there.

**Fix.** The statement that parts them first stores those buckets again, after a trial, since a job begins by deleting. Any that are left after 20 s are kept and compared like the others. Storing them later, from the trash, would have needed queries of a dropped table.

**Test.** `tests/aggregates/test_remade_tables.py`.
