# A folder with another partition's files was served

**How it showed.** One replica's folder held another partition's files, and a third node was down. Queries missed rows. Under load the replica failed and was never repaired.

**The cause.** The manifest named its table, and not its partition. Digests were compared only if all three replicas answered.

**The fix.** The manifest names the cluster and the partition. Anywhere else it counts as damaged, and the replica is rebuilt. An export names none, and a restore writes them in. The scrub now compares
whichever replicas answer. If they differ without a majority, none is served, `status` has the problem `replicas_differ`, and they are compared again every 5 s.

**Tests.** `the_files_of_another_partition_or_cluster_are_neither_opened_nor_installed`, `test_a_folder_with_the_files_of_another_partition_is_rebuilt_and_never_served` and
`test_two_replicas_that_differ_are_not_served_until_the_third_has_decided`. The tests that forge a wrong replica used a folder of another partition, and now forge one of the same.

**The cost.** A manifest is about 20 bytes longer.

**Review.** An independent review ended a dispute with the third node still down, by removing the wrong folder and by a forced recovery. Both gave the true rows. It only read the check of the manifest.
