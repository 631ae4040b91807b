# Fetched files stayed after a power cut that followed a restore

**Found by** a test of power cuts.

**How it showed.** `replicas/*/from-backup` stayed for as long as the replica did.

**Cause.** Its removal was not synced, and no start repeated it.

**Fix.** A replica that opens with rows removes the folder.

**Test.** `test_a_power_cut_just_after_a_restore_leaves_no_fetched_files_behind`.
