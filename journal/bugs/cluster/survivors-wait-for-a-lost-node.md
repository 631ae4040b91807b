# Rebooted survivors waited for a lost node, even after its replacement had come

The wait long after a loss has since been ended by [demoting the voter](../../overdue-voters.md).

**How it showed.** One of three nodes was lost, and the others were rebooted. An empty node with the lost one's id ended their wait at the old address, and not at a new one.

**The cause.** The voters were told that a disk is gone only if the applicant had its address. Changing the address needs the catalog, which was waiting.

**The fix.** They are told too when an unknown disk asks for the id of a node that does not answer.

**Tests.** `test_a_replacement_at_a_new_address_ends_the_wait_for_a_lost_node`.

**Still open.** Without a replacement the survivors wait. One of them could be a copy from before a write that it saved with the lost node, and the other cannot tell if it did not hear from it in that time, so no safe rule ends the
wait in every timing. Long after the loss it could be avoided, by demoting the silent voter. That was not built: a group of two stops if either fails, even if the third comes back.
`test_two_sound_survivors_of_a_lost_node_come_back_from_a_power_cut` is expected to fail in both timings.

**Review.** An independent review read the fix, and looked for a safe end to the wait long after the loss. Any such rule only moves the wait. Say that A and B have not heard from C for a long time, and take two runs.
In the first, B fails, C returns, and A and C save a write. C then fails again, and A and B come back from a power cut, with A on a copy from before all this. In the second, A and B just lose power. They hold and hear the same in
both, so if they go on in the second, the write of the first is lost. The only way out is to forbid that write, as demoting C does. Then a cluster stops when B fails and C is back, with two sound nodes up, which today needs no operator.
One of the two must wait, and the present choice is the one that an operator can end without giving anything up, by starting a replacement.
`test_the_survivors_of_a_lost_node_refuse_until_the_command_that_they_name_and_then_have_every_row` holds the wait to that.

**Review.** A second independent review doubted that argument, and could only make it exact. No protocol does all three of these:

1. Two sound nodes that have not been rebooted serve, whichever two they are and however long one of them was away.
2. One disk that goes back in a reboot loses no saved write, even while the other holder is down.
3. Two sound nodes come back from a power cut once the third has been gone for long.

By the first, A and C save a write while B is down, after any absence of C's. That write touches only A's disk, A's memory and C. If A then reboots on a copy from just before, and C is down, A and B are in the very state of the third case, and so is every clock. To go on breaks the second.
Nothing that A and B agreed on earlier helps, since it is on the copy too. Nor does a note beside the data directory, such as the list of peers, since a copy of the volume has that as well. The first two are promised, so the third must give way. Only storage that is known not to go back with the disk, or a fourth voter, would allow all three.
`test_a_node_that_is_long_overdue_still_makes_a_majority_and_what_it_saves_then_is_waited_for` runs that history, and would fail under any rule that ends the wait.

**Clean stops of both wait too.** A check of the promises met this on seven nodes (`--seed 1020 --duration 120s --faults restore,recover,readdress,lose`): all were stopped with SIGTERM and lost their marks, 0.4 s after a node was lost.
[Receipts](../../receipts.md) are held in memory, so none outlives a stop of both survivors. To keep them on disk would not help. Say that A and B stop cleanly, A's disk is copied, A restarts with its mark and saves a write with C, and C fails.
If A then reboots on the copy and B starts, they are in the very state of two honest survivors. To go on loses that write, and to forbid it breaks the first rule above. So no fix was built.
`test_two_sound_survivors_of_a_lost_node_come_back_from_a_clean_stop_and_a_reboot_of_both` is expected to fail.
