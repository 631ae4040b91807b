# Rebooted survivors waited for a lost node, even after its replacement had come

**How it showed.** One of three nodes was lost, and the others were rebooted. An empty node with the lost one's id ended their wait at the old address, and not at a new one.

**The cause.** The voters were told that a disk is gone only if the applicant had its address. Changing the address needs the catalog, which was waiting.

**The fix.** They are told too when an unknown disk asks for the id of a node that does not answer.

**Tests.** `test_a_replacement_at_a_new_address_ends_the_wait_for_a_lost_node`.

**Still open.** Without a replacement the survivors wait. One of them could be a copy from before a write that it saved with the lost node, and the other cannot tell if it did not hear from it in that time, so no safe rule ends the
wait in every timing. Long after the loss it could be avoided, by demoting the silent voter. That was not built: a group of two stops if either fails, even if the third comes back.
`test_two_sound_survivors_of_a_lost_node_come_back_from_a_power_cut` is expected to fail in both timings.
