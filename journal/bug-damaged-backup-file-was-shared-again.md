# A damaged file was shared again

**How it showed.** `--verify` found a damaged file, and `--full` was sent by another replica, so the file stayed. A later backup from the first
replica shared it, said "ok", and could not be restored. An ordinary backup right after the failed `--verify` shared it too.

**The cause.** Any object with the right name and length was trusted, and nothing remembered what `--verify` had found.

**The fix.** Only files that the latest backup lists are shared unread. One that an interrupted backup left is read against its checksum
first. A `--verify` or a restore that meets a damaged file leaves a note in the place, and the next backup sends that partition again. It writes
over the latest backup's names where the contents are the same, which mends the earlier backups too.

**Tests.** `test_a_file_that_was_found_damaged_is_not_shared_again` and `test_a_file_that_an_interrupted_backup_left_is_read_before_it_is_shared`
in `tests/test_backup_safety.py`.

**What it cost.** A backup that is run again reads what it had sent. Damage that nobody has read is still not known, and a check
with credentials that cannot write leaves no note. `tests/test_known_issues_backups.py` shows that. Reading every shared file would end it, but a backup would then cost all that it holds.
