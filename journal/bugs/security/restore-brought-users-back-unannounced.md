# A restore brought users back without a word

**How it showed.** A whole restore into a live cluster brought back users who had been dropped since, with their passwords, and did not say so.
Beside that, `--as ''` made a table that no statement could name.

**The cause.** The notes named only users who exist already, and the new name was not checked.

**The fix.** A note names each user who is brought back, and an empty name is refused.

**The test.** `test_a_restore_names_the_users_that_it_brings_back` in `tests/backups/test_backup_safety.py`.

**What it cost.** Nothing.

**Review.** An independent review restored a dropped admin, a user with a quote in its name, and a user whose password had been replaced since. The first two were named, and the third kept its new password.

**Review.** Another independent review found that `--as` still took a name of 20,000 bytes, far over the limit that `CREATE TABLE` has. It is now held to that limit, as the end of `test_a_table_whose_new_series_were_deleted_can_be_queried_when_restored` shows.
