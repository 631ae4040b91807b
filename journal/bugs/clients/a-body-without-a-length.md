# A request without a length was confirmed unread

**Found by** an independent test of the clients.

**How it showed.** An HTTP/1.0 `POST` of lines without `Content-Length` got 204, and nothing was saved.

**Cause.** HTTP gives such a request an empty body, and an empty request is a valid one.

**Fix.** A request with neither `Content-Length` nor `Transfer-Encoding` gets 400.

**Test.** `test_lines_of_unknown_length_are_not_confirmed_unread` in tests/clients/test_collector_failures.py.
