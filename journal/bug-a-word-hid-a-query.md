# The word `password` hid a query from admins

**How it showed.** `SELECT /* password */ ...` was listed in `system.queries` and the slow log only up to that word. So was a query with that word in a string or as a name, and
a name also hid it in `system.query_totals`.

**The cause.** The coarse rule for statements that do not parse, where anything may be the password, was applied to every query.

**The fix.** It now applies only to a query that has failed with a syntax error, and read nothing. Of any other, [only what may be a secret](../crates/query/src/session/sql/secrets.rs) is left out: the rest of a comment
or a string that has such a word, the string that the word is compared with, and the strings after `CREATE USER` or `ALTER USER`, which psql's users build with `format`.

**The tests.** `test_no_word_hides_a_query_from_the_admins` and `a_query_loses_only_what_may_be_a_secret`.

**The cost.** None. A user can still have its strings left out by those rules, and only the first 4 KiB of any query are kept.
