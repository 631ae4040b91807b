# A bound portal was refused after SET TIME ZONE

Found by an independent test of writes and cursors. It got `0A000`, where 0.2.0 answered.

**Cause.** Its query [begins at `Bind`](portal-snapshot.md), in the zone of that moment.

**Fix.** If the zone has changed by its first fetch, it begins again at the same snapshot. Its literal times are first spelt out as the old zone read them, like those of a default.

**Test.** `test_a_bound_portal_keeps_its_snapshot_and_its_meaning_in_another_zone`.
