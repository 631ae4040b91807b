# Two tests failed on a busy host, because the harness did not wait

**How it showed.** At a load of about 100, `test_a_frozen_node_begins_no_write_whose_client_has_hung_up` found its first write saved, and a test of TLS was refused a drain for want of a fourth node.

**The cause.** `paused()` returned as soon as it had sent `SIGSTOP`. One thread takes that signal, and the others run on until it has had its turn on a core, so a node that was not yet frozen
could save a write whose client was still connected. That cause is reasoned: the write that was saved was the first that the test sent. `add_node()` returned once the process had started, 50 ms before it joined, as its log shows.

**The fix.** The [harness](../../../tests/harness/cluster.py) waits until every thread has stopped, and until the new node has joined. No assertion has changed.

**The cost.** None.

**Review.** An independent review read the change and every use of `add_node()`, and ran the test of the frozen node. No assertion or limit is eased. A node that is still running is not the frozen one that the tests mean, and the thaw is sent even if the wait fails.
Tests that add two nodes now always have them join in turn. The harness already started them in turn, and none of those tests is about a race between joins.
But the test of the frozen node still failed in 3 runs of 45, and that was [a bug of the node](../clients/http-write-outran-its-hang-up.md).

**Later.** A hostile test once failed with `ProcessLookupError`: the harness listed `/proc` by a glob, which fails if any process of the host ends at the wrong moment.
It now reads each `stat` by itself and passes over those that are gone, for threads too. No assertion has changed.

An independent review read that change. It eases nothing: a process that has gone has no threads, as before, and the test of cancelling now fails if its node has gone.
