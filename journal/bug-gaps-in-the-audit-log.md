# The audit log could be made to leave things out

**How it showed.** `DROP TABLE aws_region, power` was recorded as `DROP TABLE aws_region [hidden]`. A `GRANT` that was padded to 2 KiB lost
its role and its grantee. A reader's tries at `system.audit` and `trefoil_verify()` left no event.

**The cause.** All that followed the name of a backup store's setting was hidden, in any statement. Long texts were cut without a word. Those two
tables check their reader by themselves, and did not record a refusal.

**The fix.** Only the [value](../crates/query/src/session/sql/secrets.rs) that such a setting is given is hidden. A statement is recorded whole up
to 32 KiB, and a longer one is refused, except `CREATE TABLE`, whose table shows the rest. Any text that is cut says so. The two tables record refusals.

**The tests.** `test_the_audit_log_shows_what_a_statement_did_however_it_is_named_or_padded` and
`test_a_refused_read_of_the_audit_log_is_recorded`.

**The cost.** Long statements push older ones out of the log sooner.
