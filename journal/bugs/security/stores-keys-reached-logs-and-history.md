# A store's keys reached the log, the disk and the shell's history

**How it showed.** S3 quotes the signed request when it refuses it. That error, with the session token, went whole into `system.audit`, the
log and the catalog's file. The shell kept statements with `aws_secret_access_key` in its history.

**The cause.** The store's answer was repeated as it came, and the history looked only for the word "password".

**The fix.** Of a store's answer only the status and the error's code are kept. Blanking the known values would not be enough, since the answer
may encode them, and a machine's role supplies tokens that we never see. The history leaves out statements with a store's settings, and those that
create or alter a user, however they are mistyped.

**Tests.** `test_a_stores_error_is_repeated_without_the_request_that_it_quotes` in `tests/backups/test_backup_safety.py`, and the test at a terminal in `tests/operating/test_shell.py`.

**What it cost.** A store's own explanation of an error is no longer shown.

**Review.** An independent review sent a dozen mistyped statements with keys, and searched the errors, the log and the `system` tables. Keys inside a URL, where other tools take them
(`s3://KEY:SECRET@bucket`, or in the endpoint), reached the log and the audit log. Such a URL is now refused before the statement is recorded, and is not quoted or kept in the history.
`test_keys_in_a_url_are_refused_and_kept_nowhere` shows it. A key that is given to a setting which is no secret, or in a statement with no sign of one, can still be quoted in the error.
