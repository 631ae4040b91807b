# A new window could take a dead node rather than one that has just left

Found by a run of the tests on a busy host. With two of four nodes down, a window was given the one that had died first.

**Cause.** The catalog's leader ranked them by when it had noticed each silence, which can be in either order.

**Fix.** It ranks them by their last signs of life: when the last ping that they answered was sent, or when they last closed a connection.
A first attempt went by answers alone, which are equally old if the leader itself has stood still. It failed once at a load of about 300, untraced, and was dropped.

**Test.** `test_a_new_window_takes_the_node_that_has_left_last_although_the_leader_stood_still`, which failed in five rounds of six before.
