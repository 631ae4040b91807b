# Machines of 0.2.0 never gave way to an upgraded replacement

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three nodes were lost in a rolling upgrade. The survivor was recovered, and finished the upgrade. When the two returned with 0.2.0, both sides confirmed writes on a whole network.

**Cause.** Each side refused the other's format in the handshake, before either could name its epoch.

**Fix.** The call that a replacement keeps making to its former addresses offers both formats. An introduction is the same in both, and that connection carries nothing else. A second test found that nobody calls a machine which has been removed. So a node also answers an introduction, and only that, from a caller of another format.

**Test.** `test_machines_of_the_previous_release_give_way_to_a_replacement_that_has_finished_its_upgrade` in `tests/recovery/test_replacements.py`.
