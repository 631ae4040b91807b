# Failed fsyncs, stuck replicas and forgetful founders

Three ways in which one disk could still need an operator, or do worse. These are arguments and tests, not measurements.

## A failed fsync

A replica used to be `failed` until its node was restarted, and the restart then synced the same folder again.

| option | why not, or why |
| --- | --- |
| Treat it as damage, and copy a peer | The three replicas apply one log and can flush at the same moment. On shared storage one bad second could condemn them all, with nothing left to copy. |
| Stop the node at once | The same second would stop the cluster. |
| **Give up those files, and write new ones** | Chosen. A file counts only once a manifest that names it is durable, and its rows are still in the buffer and the log. A disk that fails six times running stops its node. |

Looking for a retry in disguise found four, all across attempts: the sync of the folder at the next start; a copy
that kept a fetched file whose fsync had failed, because it read back whole; the sync of a new folder's parent; and the log, whose
last batch a restart would read from the page cache. `tests/test_bad_disks.py` fails fsyncs with a preloaded library. That drops
no pages, so the last three are reasoned and not shown. (7608fc7)

## The log behind a stuck replica

A member drops only what its own store has flushed, so its log grew for as long as the store was stuck. Dropping
unflushed entries, and copying a peer later, would give up a copy that a writer had been promised. Instead the member acts as
one with a full disk does: it takes no more, the other two go on, and with two stuck, writes are refused. Only committed entries count,
since a member full of a deposed leader's entries must still take the ones that replace them. The price is two copies of new writes
meanwhile. (e5434ba)

## A founder that forgets

An empty disk looks like a new one, so the knowledge must be kept off it. Listening for longer only narrows the race: the peers may be
down. Letting only the first start found would leave `up` stuck after a crash in its first second. So the node writes
down a few peers, and founds only once all of them say that they have left that cluster. Emptying every disk therefore still gives
a new cluster unasked. A node with a `join` list keeps no such file by default: one left in `/dev/shm` by an earlier, larger cluster would
block the next. (58608bb)
