# A stranger could test guesses at a password without any limit

**How it showed.** A stranger began one login as `trefoil` and one under a made-up name, and hung up. With the two salts, guesses at
the password of `trefoil` could be tested offline. A stranger could also make a bearer token for each guess at any user's password,
and wrong tokens were not counted.

**The cause.** The salt of an unknown name was keyed with the verifier of `trefoil`, as the one secret that all nodes shared. A token
was a function of the password and the public salt.

**The fix.** The catalog has two random [secrets](../../../crates/catalog/src/users.rs), which its first leader draws before any node joins.
One gives the salts of unknown names. A backup holds it, and a restore into a cluster with no users of its own takes it over: real
names keep their salts, so the others must too. The other secret masks and seals [tokens](../../../crates/auth/src/token.rs), so that nobody
can make one, or test guesses against a stolen one. A token with a wrong seal is a failed login, and no password is looked at. A sealed
token that has ended is not counted, so that an old client does not lock its own user out. Workers get neither secret.

Whoever ran an earlier release where strangers could connect should change the password of `trefoil`.

**The tests.** `test_the_salt_of_an_unknown_name_depends_on_no_password_and_lasts_as_a_real_one_does` and
`test_a_token_cannot_be_made_from_a_password_and_made_up_ones_count_as_failed_logins`.

**The cost.** Tokens are 43 characters longer, and take two more hashes to check.

**Review.** An independent review read the logins and tokens, and tried tokens by HTTP, by Flight SQL and as a PostgreSQL password: altered
ones, one of a user that was dropped and created again with the same password, and one of the cluster that a backup came from. None got in,
and altered ones were held back like wrong passwords. The salt of an unknown name stayed the same through a forced recovery.
