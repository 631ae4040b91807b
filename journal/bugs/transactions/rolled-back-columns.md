# Columns that were rolled back count towards a table's limit

Found by an independent test of tables.

**Cause.** A transaction reserves a stored column at once, so that it can write to it.

**Fix.** The catalog cannot tell an unused column from one that has values, or whose transaction is still open. The connection can. So it gives its columns back when it gives up their definitions, unless it has begun to commit or has sent rows to that table. A later column takes a spare one of its name and stored type, if that comes after all that are shown. With any name, an independent test had a restored aggregate sum another column. A node that dies gives nothing back, and such a column counts as a dropped one does.

**Tests.** tests/transactions/test_rolled_back_columns.py.
