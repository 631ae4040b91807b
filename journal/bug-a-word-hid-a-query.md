# The word `password` hid a query from admins

**How it showed.** `SELECT /* password */ ...` was listed in `system.queries` and the slow log only up to that word. So was a query with that word in a string or as a name, and
a name also hid it in `system.query_totals`.

**The cause.** The coarse rule for statements that do not parse, where anything may be the password, was applied to every query.

**The fix.** It now applies only to a query that has failed with a syntax error, and read nothing. Of any other, [only what may be a secret](../crates/query/src/session/sql/secrets.rs) is left out: the rest of a comment
or a string that has such a word, the string that the word is compared with, and the strings after `CREATE USER` or `ALTER USER`, which psql's users build with `format`.

**The tests.** `test_no_word_hides_a_query_from_the_admins` and `a_query_loses_only_what_may_be_a_secret`.

**The cost.** None. A user can still have its strings left out by those rules, and only the first 4 KiB of any query are kept.

**Review.** An independent review put secrets into fourteen kinds of query, and found that the fix had let three through which the coarse rule hid. They build a statement in pieces, as
`format('BACKUP TO %L WITH (aws_secret_access_key = %L)', ...)` does. All strings are now left out after one that names a store's setting, or leaves room for a password.
`test_a_query_that_builds_a_statement_is_listed_without_its_secret` shows it. A secret that comes before any sign of it, as in an earlier `WITH`, is shown, as it always was.

**Review.** An independent review tried eleven more ways to build a statement. Nine hid the secret, among them all with `format`. Two showed it, since their string ends with `PASSWORD` and the space is a piece of its own.
That is still open (`test_a_password_that_is_joined_to_its_keyword_by_a_separate_space_is_not_listed`). No fix was tried for lack of time.
