# A rebuild was sent to a full disk, and waited there

**How it showed.** Of five nodes, one was full and one died. A partition was to be rebuilt on the full one, and stayed at two copies while
another node had room.

**The cause.** Any node that answered pings could be given a replica, and a move was given up only if its node was lost or drained.

**The fix.** The steward [notes](../../../crates/node/src/rebalancer/stuck.rs) how far each new replica has come. If one comes no further in 20 s,
while its node answers and its group has a leader, that node is *stuck* for five minutes. This covers a node that is full, mute or behind
with the catalog alike. The planner gives a stuck node only what no other can take, and gives up a move to it if the move only evens
things out, or can be made elsewhere.

**The tests.** `a_slow_copy_is_left_alone_and_one_that_keeps_starting_over_is_not` and
`a_move_that_is_stuck_is_made_again_elsewhere_or_else_left_to_wait`. No test of ours fills a real disk for this.

**The cost.** A long copy that must start over from another sender may be moved to another node.

**New windows** were placed on a full node too, and had two copies until it had room. The catalog's leader now asks each node whether its log
has room, where it used to ping it. One that is full, or whose disk hangs, is used only to make up three replicas.
The steward asks the same of a node before it begins a move to it, and treats a full one as stuck for 10 s.
`test_new_windows_go_to_a_full_node_only_to_make_up_three_replicas` shows it. Above 32 nodes this costs one more call to each node for each window.

**Review.** An independent review read the fix, and found that it gave up sound copies too. A large one gets no further while it installs its
files, or after it has changed its sender, and could be abandoned just before its end each time. A move now also has as much time again
as it took to come so far. `a_long_copy_may_start_over_once_and_take_its_time_to_install` shows it. A disk that fills late in a long copy is
noticed that much later.
