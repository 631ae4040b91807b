# The word `password` hid a query from admins

**How it showed.** `SELECT /* password */ ...` was listed in `system.queries` and the slow log only up to that word. So was a query with that word in a string or as a name, and
a name also hid it in `system.query_totals`.

**The cause.** The coarse rule for statements that do not parse, where anything may be the password, was applied to every query.

**The fix.** It now applies only to a query that has failed with a syntax error, and read nothing. Of any other, [only what may be a secret](../../../crates/sql/src/statement/secrets.rs) is left out: the rest of a comment
or a string that has such a word, the string that the word is compared with, and the strings after `CREATE USER` or `ALTER USER`, which psql's users build with `format`.

**The tests.** `test_no_word_hides_a_query_from_the_admins` and `a_query_loses_only_what_may_be_a_secret`.

**The cost.** None. A user can still have its strings left out by those rules, and only the first 4 KiB of any query are kept.

**Review.** An independent review put secrets into fourteen kinds of query, and found that the fix had let three through which the coarse rule hid. They build a statement in pieces, as
`format('BACKUP TO %L WITH (aws_secret_access_key = %L)', ...)` does. All strings are now left out after one that names a store's setting, or leaves room for a password.
`test_a_query_that_builds_a_statement_is_listed_without_its_secret` shows it. A secret that comes before any sign of it, as in an earlier `WITH`, is shown, as it always was.

**Review.** An independent review tried eleven more ways to build a statement. Nine hid the secret, among them all with `format`. Two showed it, since their string ends with `PASSWORD` and the space is a piece of its own.

**The second fix.** The rules had guessed where in a query the secret stands, and a query can put it anywhere. Now a sign anywhere hides every string, also if the sign is split among strings, or lies beyond the 4 KiB that are kept.
The strings of a `WHERE` clause cannot reach the answer, and say which rows were read or deleted, so they are hidden only by a sign in the same condition. That shows more of a `DELETE` than before. A user gains nothing by the rest, since
parameters are not listed either. `test_a_query_that_builds_a_statement_is_listed_without_its_secret` and the test after it show the first half, and `a_sign_hides_the_strings_of_no_other_condition` the second.
A secret that is written as a number, or in a query with no sign at all, cannot be told from any other value. The whole text of a query of over 4 KiB is now searched once for a sign.

**Review.** Another independent review tried dollar quotes, escapes, continued strings, `FILTER`, `WINDOW`, `VALUES`, and deletions with the word in a comment or an alias. Those held. A password is still listed if the query
also has it in a `WHERE` condition without the word, as the documents say, or if the word is itself built from pieces beyond what is kept of a long query. No rule about text can find every such piece.

**Review.** A further independent review reproduced both of those cases. It wrote `test_a_password_is_not_listed_wherever_a_query_that_builds_a_statement_has_it` for them.

**The third fix.** Both cases are mended. A string of a condition is now hidden if it repeats a hidden one: if it is the same, is a word of it, or if either has the other in it and that has four bytes or more. The search of a long query joins its strings,
as that of a short one did. Both now find a keyword in pieces even if another string comes just before or after them, which used to hide it. A long query with a sign loses all its strings, since what they repeat may have been cut off, and padding hides a condition anyway. That test now passes, with a third case, and so does `a_condition_does_not_show_a_string_that_is_hidden_elsewhere`.
A query of over 4 KiB is now searched up to three times. A string that stands only in a condition without the word is still shown, as the guide says, since that is how an admin sees which rows were deleted.

**Review.** One more independent review found that a keyword in pieces was still missed if the pieces had dollar quotes or escapes, or if a comment before them had an apostrophe. The strings are now also joined as the lexer reads them, which
`a_query_loses_only_what_may_be_a_secret` shows. A query of 10 MB was searched in a fraction of a second. But a short one with hundreds of strings took 6 ms each time that it was listed, so the words of the hidden strings are now looked up in a set.

**Review.** An independent review of that change sent 11 queries with dollar quotes, escapes, continued strings and malformed ends. None harmed the node. A keyword with a Unicode escape, as in `U&'Pass\0077ord'`, was still missed.

**The fourth fix.** A text with a `U&` string or name, and a backslash or `UESCAPE`, is now taken to have the keyword (`test_a_keyword_with_a_unicode_escape_hides_the_strings_of_its_query`).
So a harmless query of that kind is also listed without its strings, and its errors quote nothing.

**Review.** An independent review of the fourth fix sent 14 queries, with `U&` strings and names, `UESCAPE`, continued strings, `E'...'` escapes and malformed ends. No string beside a keyword was listed or quoted in an error.
As with the plain keyword, the string of another condition in `WHERE` is still shown. A query with a backslash and no `U&` keeps its strings.
