# A restore gave away schemas, and lost owners and teams

**Found by** an independent test of the operator's tools, on 0.3.0.

**How it showed.** In a cluster that already had some of a backup's names:

- the view of a user whose name was taken read with an admin's rights, and that user lost its own tables;
- a schema that an admin had made went to the owner of the backup's schema, who could drop its tables;
- the backup's default privileges opened the cluster's later tables to all;
- a restored user lost its team and that team's limits, although the command said otherwise;
- a restore that failed left the backup's schemas and their rights.

**Cause.** A restore was a second way to define things, with none of the first way's checks. It kept the backup's ids while it
skipped users by name, took a schema without an entry of rights for a new one, and made schemas in a change of their own.

**Fix.** One change ends a restore. `Completion::plan` makes it from the catalog of that moment, and the catalog's leader
refuses it if it has been overtaken. [The design](../../restoring-rights.md) has the rules. A user who is brought back gets another
`password_id`, so the connections that it had before it was dropped stay dead, and the note says that its tokens work again.

**Test.** `crates/catalog/src/restore/rights_tests.rs`, at both formats, and the first four tests of `tests/backups/test_restored_rights.py`.
