# A new window took a dead node before one that was just cut off

**Found by** an independent check of a record of requests.

**Cause.** With two nodes answering, all silent ones counted alike for the third replica.

**Fix.** The one that fell silent last is taken.

**Test.** `test_a_new_window_makes_up_three_with_the_node_that_fell_silent_last` in `tests/cluster/test_self_healing.py`.
