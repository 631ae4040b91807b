# A new window can take a dead node rather than one that has just left

Found by a run of the tests on a busy host. With two of four nodes down, a window was given the one that had died first.

**Cause.** In part, the catalog's leader ranks them by when it has noticed each silence, which can be in either order.

**Not fixed.** Ranking them by their last answers took a test from 12 failures in 20 to none. But on a host with a load of about 300 that test failed again, with the window on all four nodes.
That was not traced, so the change was dropped.

**Test.** `test_a_new_window_takes_the_node_that_has_left_last_although_the_leader_stood_still` is expected to fail. It pauses the leader, which in a small cluster otherwise misses any node within two seconds. About one round in six took the right node all the same, which is not traced, so it tries up to fifteen.
`test_a_new_window_makes_up_three_with_the_node_that_fell_silent_last` waits for the leader to notice the first silence, and so avoids this case.
