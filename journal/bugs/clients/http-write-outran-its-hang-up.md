# A write by HTTP could be saved although its client had hung up

**How it showed.** `test_a_frozen_node_begins_no_write_whose_client_has_hung_up` failed in 3 runs of 45, with the row that was sent as line protocol, and once also with that of `POST /sql`.
The node had been frozen while both the request and the end of its connection arrived. Such a write can undo a correction that the client has made through another node.

**The cause.** The handler yielded once after it had read the body, so that the HTTP library could see the end of the connection and drop the request. But that library can poll a handler again before it
reads from the socket. The write was then begun, and was saved if it reached its leader before the request was dropped.

**The fix.** Once it has [the body](../../../crates/gateway/src/http/body.rs), the handler asks the kernel whether the client has closed its end, as the PostgreSQL door does.

**The test.** `test_no_write_by_http_gets_ahead_of_the_news_that_its_client_has_hung_up` tries it 900 times.

**The cost.** Four system calls for each `POST`. It was not timed.

**Review.** An independent review tried fifty kept connections that each sent two inserts to a frozen node and closed, with TLS and without. None was saved, where an earlier build saved all fifty. Honest requests by HTTP/1.0, in chunks and with `Connection: close` were all answered.
A client that shuts down only its sending side counts as gone, and gets `400` or no answer. The earlier build gave it no answer either, and neither saved its rows.
