# Line protocol refuses some corrections as another bucket's

**Found by** an independent test of the clients.

**How it showed.** A correction got 400 after a `TRUNCATE` had removed the other bucket's points, and with `orgID` where the point had `org`.

**Cause.** A table never forgets a bucket, and an id is taken for a name.

**Why it stays.** Nothing was built. A bucket that has been noted writes without telling the catalog, and a `TRUNCATE` is no change of the catalog. So forgetting would leave a point that came meanwhile to be replaced unseen. Only InfluxDB knows which name an id stands for, and ignoring both would let two organisations replace each other's points.

**Test.** `test_a_bucket_corrects_its_point_in_a_table_that_was_emptied_of_anothers` and `test_an_organisation_corrects_a_point_by_its_id` are expected to fail.
