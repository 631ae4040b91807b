# A copied table did not know its InfluxDB buckets

**Found by** an independent test of the clients.

**How it showed.** After `INSERT ... SELECT`, another bucket's line replaced a copied point, and got 204.

**Cause.** Only line protocol noted [buckets](../queries/buckets-replaced-one-another.md).

**Fix.** Before it saves, the statement notes those of the tables that it reads. A tag keeps the values of its namesake, so buckets with series of their own still correct them.

**Cost.** The note stays if the statement then fails, and counts a table that was only joined.

**What stays.** At first a new tag could have any value. An independent test showed that it then never parted two buckets, whose corrections were all refused. So such a copy notes nothing. Nor does one through an ordinary table, and changed values go unnoticed.

**Test.** `test_a_copy_of_a_table_knows_its_buckets`.
