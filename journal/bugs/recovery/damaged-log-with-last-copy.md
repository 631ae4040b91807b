# The last copy of lost writes was deleted with a damaged log

**Found by** reading, while the other last copies were being mended.

**How it showed.** A group had lost rows that a stopped node had logged and not flushed. Four bytes of its log were damaged. It started afresh, and deleted the log without a warning.

**Cause.** raft-engine cuts its last file off at the first damage, before the node knows that this is no torn write. And a log that did not open was not compared.

**Fix.** What the engine cuts at a start is saved until the log has proved whole. A retired log that does not open is searched for batches whose checksums hold, and those are compared with the group like any log. If they differ, the disk is kept, with the writes as tails that `trefoil inspect` reads. Only the damaged batches are lost, or all that was cut if the disk had no room for it.

Flushed entries need their hashes too. One run in twenty gave both sides of the fork the same term, and the holder's position alone then passed for the group's.

To keep every damaged log would have been shorter. But it would warn after each ordinary fault, of a file that nothing can read.

**Tests.** `test_a_retired_disk_with_the_last_copy_of_lost_writes_is_kept` in `tests/recovery/test_last_copies.py`, and `damage_anywhere_costs_only_the_entries_of_its_batch`.
