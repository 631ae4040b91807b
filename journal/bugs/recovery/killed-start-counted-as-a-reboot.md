# A node that was killed as it started counted as rebooted

**Found by** running CI's fault runs again and again: seed 10, once in about thirty runs, on a host with a slow disk.

**How it showed.** One node's disk was emptied, and all were killed a quarter of a second after another had been started. Snapshots then got `72000`, and their numbers leapt, as after a power cut. No row was lost.

**Cause.** A process can die between a batch and raising its mark, so a mark that is one batch behind counts. But each start writes a batch at once. A node that died in that one too was two behind, and lost its mark's word. Beside the emptied disk, that made a majority without marks.
The logs show only that the second kill came before the log was open. The test below shows the rest.

**Fix.** A start first brings a mark that counts level with the log. The mark beside the log is left alone, since it outlives a power cut, and that batch may not have been synced.

**Test.** `test_a_node_that_is_killed_in_the_first_batch_of_each_start_keeps_its_mark`.
