# A restore ignored the log of a damaged replica

**How it showed.** Two nodes were copied, more rows were saved, and the third was copied. Its copy had a damaged manifest. The restore came back without
the later rows, though they were in that copy's log, and asked nobody.

**Cause.** The plan ranked replicas by the state of their stores first, and by their logs second. And a member whose store could not be opened would only take a checkpoint with
all that it knew to be committed. It cannot lead without one, so if it alone had the last entries, no peer could ever give it one.

**Fix.** The longest log is chosen whatever its store's state, if the rows before it can be had. They can if a sound replica has durably got to where that log begins, and past
any entry that installs a backup. The damaged member then takes that one's checkpoint, and leads. If the log goes back to the first write and no peer is sound, it is applied again to
an empty store. In any other case the recovery waits, and names the partition and the node, until the partition is given in `--lost-partitions`. A recovery within an epoch leaves such
a group to a new epoch.

**Tests.** `test_a_restore_keeps_the_later_writes_in_the_log_of_a_damaged_replica`, `test_a_damaged_sole_survivor_is_rebuilt_from_its_log_if_that_is_whole`, and
`test_a_restore_gives_up_the_later_writes_of_a_damaged_replica_only_when_its_partition_is_named`.

**Cost.** A restore may wait for one more command. Rows that are only in a damaged replica's files are still not read back, and are kept in `former-*`.

**Review.** An independent review killed a group under load, copied its leader, and let the other two go on with writes and a deletion. It damaged both of their copies, by a bad manifest, by rot within the
segments and by deleting the replica's folder, with whole logs and with shortened ones. Each restore came back with the later rows, and was repaired.
