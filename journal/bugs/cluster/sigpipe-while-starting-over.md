# A node that was starting over could be killed by SIGPIPE

**How it showed.** In one of about a hundred runs of the fault test with `restore,recover,readdress` (seed 28857, on a very busy machine), a survivor logged
"starting over: recovery: entering epoch 1" and then died of signal 13. The cluster stayed without a majority until the node was started again. No row was lost.

**The cause.** A node starts over with `Command::exec`. Rust programs ignore SIGPIPE, but that call gives the signal back its default action before it runs `execvp`, and the node's
other threads go on until the kernel has loaded the new program. At a new epoch all nodes start over together, so connections break at just that moment. One
`writev` to such a connection ended the process. The same could happen to a node that gave up an old disk, or waited for room.

**The fix.** A node blocks SIGPIPE before it starts any thread (`trefoil/src/signal.rs`), so the signal's action no longer matters. Writes fail with `EPIPE` as before. It cost nothing.
Ignoring the signal again from a `pre_exec` hook would only have made the gap shorter.

**A second signal.** Reading that code showed the opposite mistake. A SIGTERM in the same moment was caught by the old process, which no longer listened, so the node ran on. No run had shown it.
The node now gives SIGTERM and SIGINT their default action before it starts over, and exits if one has come already. That takes a millisecond or two.

**The test.** `test_a_node_that_starts_over_survives_a_broken_connection_and_misses_no_request_to_stop` in `tests/recovery/test_recovery.py` preloads a library that raises either signal in every thread inside `execvp`.

**Review.** An independent review found SIGPIPE blocked in every thread of a running node, and read the rest. A node that is process 1 of a container can still miss a SIGTERM between the two programs, as it can
in the first moment of any start, since the kernel takes no default action on that process. `deploy/compose.yaml` runs an init process, which avoids that.
