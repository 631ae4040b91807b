# A failed answer passed for a whole one in HTTP/1.0

**How it showed.** A CSV query that failed late gave status 200, half its rows and an orderly close. Some reverse proxies speak HTTP/1.0.

**Cause.** A late error breaks the connection before the last chunk, and HTTP/1.0 has no chunks.

**Fix.** Before the first byte of such an answer, the socket is set to be reset when it is closed. That is undone only after the last byte. So the client also sees a reset if the node is killed.

**Tests.** `test_only_a_whole_answer_ends_in_order_in_http_1_0` in `tests/writes/test_outcomes.py`.

**Cost.** A system call for each write of a long answer in HTTP/1.0.

**Not done.** Holding the answer back to give its length would have limited its size, and let a stalled client keep that memory. A TCP relay that turns a reset into an orderly close still hides the failure from an HTTP/1.0 client. No mark in the body can mend that: a node that is killed writes none, and every prefix of a CSV that ends with a line is a CSV.

**Review.** An independent review tried CSV and JSON over TLS, with `Connection: keep-alive`. A whole answer ended in order, and one that failed late did not.
