# `migrate` did not name all that it left behind

**Found by** an independent test of the operator's tools.

**How it showed.** Owners and grants on columns were gone, with no "not carried" line. From PostgreSQL, so were tables' comments.

**Cause.** The list asked `table_privileges` and `relacl`, which have only grants on whole tables.

**Fix.** The list was gone through against each source's kinds of object. Trefoil's gains owners, grants on columns, rights to create and schemas. It shows no default privileges, so the line for users names them. PostgreSQL's also gains roles, comments, rules, collations, sequences and functions.

**Tests.** `test_rights_below_and_above_a_table_are_listed` and `test_postgresqls_rights_comments_and_code_are_listed`.
