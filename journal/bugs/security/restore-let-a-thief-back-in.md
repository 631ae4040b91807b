# A restore let a thief back in after the password was replaced

**How it showed.** An independent review kept an admin's PostgreSQL connection open while its password was replaced. That connection can
change no user, but `RESTORE FROM` a backup of its own choice gave the cluster another admin, whose password it knew. It could also take a
backup, which holds the new password's verifier. And a restore from a slow store brought its users even after its own had been dropped.

**The cause.** Only statements about users compared the password's id, and a restore checked its right only when it began.

**The fix.** Statements about backups need the present password. At its end a restore looks again, and if its client has lost the right, it
restores the tables and no user, and says so. To fail instead would cost hours to an operator who changes a password meanwhile. The
catalog checks once more as it adds the users.

**The tests.** `test_a_connection_whose_password_was_replaced_brings_no_admin_from_a_backup` and
`test_a_restore_that_is_drawn_out_until_its_user_is_shut_out_brings_only_tables`.

**The cost.** A connection from before its password was replaced must log in again to take, verify or restore a backup.
