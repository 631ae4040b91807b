# A schema's rights outlived it

**Found by** an independent test of the operator's tools, on 0.3.0.

**How it showed.** `DROP SCHEMA work CASCADE` and `RESTORE TABLE work.draft` brought the schema back, and an admin gave it to a user.
It vanished with its last table. A later `CREATE SCHEMA work` had that owner and its default privileges, and until then no
backup could be restored: each had rights for a schema that it lacked.

**Cause.** Such a schema existed only through its tables, and only `DROP SCHEMA` removes rights.

**Fix.** `RESTORE TABLE` lists the schema, which then stays until it is dropped. Clearing the rights as a schema vanishes was the
other way, but one transaction can let it vanish and make it again. The catalog's leader mends what 0.3.0 has left, with
changes that 0.3.0 can apply, and a restore passes over the rights of schemas that its backup lacks. A schema that has already
inherited rights cannot be told from one that was given them.

**Test.** `test_a_schema_that_a_table_brings_from_the_trash_stays_until_it_is_dropped_with_its_rights` in
`tests/backups/test_restored_rights.py`, the tests in `crates/catalog/src/schemas.rs`, and
`the_rights_of_a_schema_that_the_backup_lacks_are_left_out`.
