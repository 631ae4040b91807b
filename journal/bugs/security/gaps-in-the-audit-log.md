# The audit log could be made to leave things out

**How it showed.** `DROP TABLE aws_region, power` was recorded as `DROP TABLE aws_region [hidden]`. A `GRANT` that was padded to 2 KiB lost
its role and its grantee. A reader's tries at `system.audit` and `trefoil_verify()` left no event.

**The cause.** All that followed the name of a backup store's setting was hidden, in any statement. Long texts were cut without a word. Those two
tables check their reader by themselves, and did not record a refusal.

**The fix.** Only the [value](../../../crates/sql/src/statement/secrets.rs) that such a setting is given is hidden. A statement is recorded whole up
to 32 KiB, and a longer one is refused, except `CREATE TABLE`, whose table shows the rest. Any text that is cut says so. The two tables record refusals.

**The tests.** `test_the_audit_log_shows_what_a_statement_did_however_it_is_named_or_padded` and
`test_a_refused_read_of_the_audit_log_is_recorded`.

**The cost.** Long statements push older ones out of the log sooner.

**Review.** An independent review changed tables and users that were named `password` and `aws_region`, and padded statements with spaces and comments. Each was recorded whole.
It found that a user without a role could push an admin's change of its own password out of the log, with about sixty padded changes of its own. An admin's is now kept with the
statements, as `test_no_other_user_can_push_an_admins_new_password_out_of_the_audit_log` shows. A writer's `TRUNCATE` leaves no event, like its other deletions, since the log is for changes of the cluster.
