# A user that a restore brought back gained rights from after the backup

**Found by** an independent test of [the restore's matching of users](../../restoring-rights.md). Release 0.3.0 has it too.

**How it showed.** In the cluster that took the backup, `ada` was granted a later table, and dropped. After a restore she read it. She also rejoined a team that had become `admin` since.

**Cause.** `DROP USER` leaves its id in grants, and the restore brought that id back. A team with the same id was taken to be what it had been.

**Fix.** A user whose id any right of the cluster still names comes back under another id, to which the restored tables' rights are mapped. Revoking those grants would have missed the trash, where no statement reaches. A team that exists is judged as a namesake is.

**Test.** `test_a_dropped_user_comes_back_without_what_it_or_its_team_has_gained_since`.
