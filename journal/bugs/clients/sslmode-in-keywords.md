# `--url 'host=db sslmode=require'` connected without TLS

**How it showed.** Trefoil's own commands took a connection string of keywords, and sent statements in the clear although it asked for
TLS. So did a URL with a question mark in its password.

**The cause.** `sslmode` was looked for only after the first question mark. The driver then read the rest, and found the mode, but it was
overwritten with the default.

**The fix.** [Both forms](../../../crates/auth/src/client.rs) are read as libpq reads them, so `verify-full` and `sslrootcert` work as keywords
too. If the driver still finds `require` where we saw none, that holds. `PGREQUIRESSL` is honoured.

**The tests.** `test_a_client_that_asks_for_tls_in_keywords_gets_it_or_nothing`, and `tls_is_required_however_it_is_asked_for`.

**The cost.** None.

**Review.** An independent review tried twenty more forms against a node without TLS. `PGCHANNELBINDING=require` and
`PGSSLNEGOTIATION=direct`, with which `psql` never connects in the clear, were ignored. Both now require TLS, and the first a login that is
bound to it. `test_a_client_whose_environment_implies_tls_gets_it_or_nothing` shows it.
