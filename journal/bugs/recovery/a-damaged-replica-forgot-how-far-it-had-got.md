# A damaged replica forgot how far it had got

**Seen.** CI failed once in `test_a_damaged_replica_with_the_last_copy_of_lost_writes_keeps_its_files`. A node held the last copy of writes that another's old disk had lost,
and its manifest was damaged. It replaced its segments by a peer's, and kept only the log's entries, as a tail. So the rows could still be read with `trefoil inspect`, but no fork was reported.

**Cause.** A log saves that its last entries have committed only with the next entry, or a tick or two later. A store that has flushed those entries tells the log so when it opens.
With a damaged manifest it cannot, so a kill just after a `CHECKPOINT` left entries that looked uncommitted, and the peers vouched for all before them.

**The test had been passing by luck.** It waited for "has forked", which the catalog logs too, and then killed the node, usually some 20 ms before the partition had replaced its files.
Once it waited for the partition's own outcome, it failed 12 times of 12.

| option | verdict |
| --- | --- |
| Accept the tail in the test | The rows are there, but nobody is told that they were confirmed. |
| Ask the peers about the log's last entry, and not its last committed one | A peer that is behind a never-committed entry would hold the repair up for good. |
| Save the commit before each flush | A full or hanging log would then stop the flushes that free it. |
| Save it as soon as any flush is reported (ce3c6691) | Two simulations failed, which were not traced: a leader with a 4 s fsync lost its lead, and in 2 seeds of 50 one whose links lose entries held its group up for over 6 s. The extra batch may only have moved their timing, so the second is a lead. |
| **Have `CHECKPOINT` wait until the commit is saved** | Chosen. A busy group has saved it by then, so it costs a batch only for a quiet one. |

A crash within the two ticks after an automatic flush still leaves only the tail, which `status` names. That takes an old disk and a damaged manifest as well.
