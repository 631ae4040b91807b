# A copied table did not know its InfluxDB buckets

**Found by** an independent test of the clients.

**How it showed.** After `INSERT ... SELECT`, another bucket's line replaced a copied point, and got 204.

**Cause.** Only line protocol noted [buckets](../queries/buckets-replaced-one-another.md).

**Fix.** Before it saves, the statement notes those of the tables that it reads. A tag keeps the values of its namesake, so buckets with series of their own still correct them.

**Cost.** The note stays if the statement then fails, and counts a table that was only joined.

**Second fix.** A new tag that could have any value never parted two buckets, so such a copy noted nothing. Now a copy that changes a key notes the tags that it really writes: as the source's bucket if it has one, or else as foreign to all, up to the last copied time. The binder says which outputs only pass a stored column on, since names cannot tell `site` from `upper(site)`. An ordinary table keeps the note for its own copies.

**Test.** `test_a_copy_of_a_table_knows_its_buckets`.
