# A test fails if a node is turned away quickly

Found by CI, in `test_a_copy_of_a_disk_does_not_take_the_address_of_its_running_node`, as "node 4 exited with 1".

**Cause.** The copy is meant to be turned away, and exits within about 90 ms. The harness looked every 50 ms for its pid, and failed if it had exited, even with the pid written.

**Fix.** `Node.start` fails only if the node exits without having written its pid. What happens afterwards is each test's to assert, as it was whenever the node lived for one more look.

**Test.** That one, which still asserts why the copy was turned away.
