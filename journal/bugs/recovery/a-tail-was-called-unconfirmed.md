# A tail was called unconfirmed

**Found by** a review of the known bugs, and shown by an independent test of recorded histories. Of a write's two holders, one crashed within 0.6 s and the other came back on an old disk with its old mark.
The write was then only in a `.tail` file, of which `status` said "none was confirmed and then lost, unless a disk has gone back in time".

**Cause.** The holder had not saved that the entry was committed. It sees just the same if a leader dies before its own fsync, so it cannot know.

| option | verdict |
| --- | --- |
| Report a fork | The evidence is the same as after an ordinary crash of a leader, which would then stop the partition. |
| Replay the tail | It would land after later writes, and could undo them, or apply a write whose client was told that it failed. |
| Acknowledge only once a majority has saved the commit index | It would show the fork, for a second fsync and round trip in every write. |
| **Say what is known** | Chosen. The write is kept, the warning says that it may have been confirmed, and `inspect` [shows it](inspect-left-out-rows.md) with its columns' names. |

**Test.** `test_a_write_that_is_overwritten_is_kept_unless_the_new_log_has_it`.
