# A page without TLS could post to a node that has it

**How it showed.** A request with `Origin: http://HOST` was taken at `https://HOST`. Anyone on the network's path can serve such a page.

**The cause.** Only the host of the origin was compared.

**The fix.** A node with TLS [takes](../../../crates/gateway/src/http/auth.rs) only `https`. One without takes both, since it may stand behind a proxy.

**The test.** `test_a_page_without_tls_cannot_post_to_a_node_that_has_it`.

**The cost.** None.

**Review.** An independent review posted with eleven origins, among them `null`, an empty one, another port, a longer name and one with a user in it. Only the node's own was taken. `GET` runs no statement.
