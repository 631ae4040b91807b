# A bound portal was refused after SET TIME ZONE

Found by an independent test of writes and cursors. It got `0A000`, where 0.2.0 answered.

**Cause.** Its query [begins at `Bind`](bug-portal-snapshot.md), in the zone of that moment.

**Fix.** If the zone has changed by its first fetch, it begins again at the same snapshot. One with a text that may be a time is still refused, since that would be read anew.

**Test.** `test_a_bound_portal_keeps_its_snapshot_and_its_meaning_in_another_zone`.
