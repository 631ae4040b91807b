# The log ended if a group began again while a purge moved its entries

Found by the model test of the write-ahead log, which failed once on a busy host.

**How it showed.** raft-engine panicked in the purge's thread, which ends the node's log. Nothing is lost. It has not been seen on a real node.

**Cause.** A purge lists a group's entries, copies them, and then finds the group by its id. If the group was removed or reset meanwhile, and now has entries below and among those, an assertion fails. That takes a replica which returns to its node, or is reset to an earlier index.

**Fix.** Such a write waits for the running purge (`turns.rs`). To catch the panic would have hidden any other cause of it.

**Test.** `a_group_may_begin_again_below_the_entries_that_a_purge_is_moving`.

**Cost.** The node's other groups wait with that write. If the purge waits for room, they do too, as beside a hung disk.
