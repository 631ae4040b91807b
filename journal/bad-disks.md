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
last batch a restart would read from the page cache. `tests/disks/test_bad_disks.py` fails fsyncs with a preloaded library. That drops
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

## What was seen or suspected beside the bugs

The hunt for errors of the disk left some things that were seen once, or only suspected. This is what became of each.

| | what became of it |
| --- | --- |
| `EIO` on creating or writing a file of the log, on its mark, or on opening its folder ended the node. | [Fixed.](bugs/disks/one-failed-call-ends-a-node.md) |
| `EIO` on making or listing a replica's folder left the replica `failed`. | [Fixed.](bugs/cluster/hosting-gives-up-or-waits.md) With either error on two nodes for twelve seconds, the partition came up. |
| One node's log was cut short, the power of all was cut, and the nodes waited for ever. | 36 such rounds, with the cut at any point of that node's starting afresh, all came back with every row. 860ddf4 did not come back from 25 of the same rounds. Which of the later fixes mended this was not traced. |
| After `EIO` on two nodes, a replica waited 15 s for its damaged peer. | [Fixed.](bugs/cluster/sound-replicas-stay-out-of-service.md) |
| Two rounds of failing calls ended with the message of [the ruined log](bugs/disks/full-disk-ruins-the-log.md), and their faults were not recorded. | They cannot be repeated. The one known way to that message is closed. It came in none of the rounds below. |
| A failed read of the last `.rewrite` file might cut it off. | It [cannot](bugs/disks/failed-read-cuts-off-the-log.md): nothing is changed after a failed read. Each of the first eight reads of such a file was failed once, three times and lastingly. The file stayed whole, and every row was served. |
| `ENOSPC` in a purge might drop its list of removed groups. | A purge [waits for room](bugs/disks/full-disk-ruins-the-log.md), and after any purge that fails the process ends or starts over, and reads the list again from files that were not deleted. |
| A series file of 4 GiB could not be read back. | [Its lengths now have 64 bits.](bugs/memory/writes-larger-than-they-were-sent.md) That was read again, and has never been run. |
| A salvage might overwrite a live segment. | It could, and [that is fixed.](bugs/disks/salvage-overwrites-a-live-segment.md) |

Once the log outlived its failed calls, `test_random_failing_calls_and_power_cuts_lose_nothing_and_need_no_operator` ran 1,000 new rounds: ten seeds of 50 on one node, and ten on three. None lost a row or
retired a disk. The test starts a node again that has exited, as a supervisor does.

The sweep of every call of a start (`START_SWEEP=all`) served all rows after each. It found that [failed fsyncs could abort the process](bugs/disks/failed-fsync-aborts-a-start.md), and its fsyncs were swept again after that fix.
