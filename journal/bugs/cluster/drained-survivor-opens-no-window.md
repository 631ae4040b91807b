# After a recovery on a drained node, no new window could be opened

**How it showed.** An independent review ran the simulation of recoveries on new seeds, and 3248 failed. The only survivor was being
drained. The recovery succeeded, but every write to a new window was refused, since "only 0 of the nodes that could hold" it answered.

**Cause.** A new window was never placed on a node that is draining, even if all the others had been written off.

**Fix.** If no other node has a disk, it is placed on those that are draining and have not been removed. They are drained again once
there are others.

**Tests.** `test_a_sole_survivor_that_was_drained_opens_new_windows`.

**Cost.** None.
