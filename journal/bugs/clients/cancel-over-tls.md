# A cancel request over TLS ended in an error

Found by an independent test of the clients. libpq said "unexpected eof while reading", although the query was cancelled.

**Cause.** The socket was closed without telling TLS.

**Fix.** Every PostgreSQL connection is shut down in order.

**Test.** `test_a_request_to_cancel_ends_without_an_error`.
