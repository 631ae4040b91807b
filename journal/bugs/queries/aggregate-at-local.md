# An aggregate converted times by its reader's zone

**Found by** an independent test of the clients.

**How it showed.** With `AT LOCAL` or `AT TIME ZONE 'IST'`, stored and computed buckets differed.

**Cause.** Every such conversion passed for independent of the connection.

**Fix.** A new aggregate refuses `AT LOCAL`, and a constant abbreviation to which some place gives another offset.

**Test.** `test_no_aggregate_converts_times_by_its_readers_zone`.
