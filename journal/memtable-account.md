# One account for all memtables

## The problem

[One `COPY`](bugs/memory/one-copy-ended-every-node.md) ended every node, because each replica was bounded and their sum was not. A logged entry cannot be refused, so the only remedy is to make applying wait, and that must never deadlock.

## The options

Only the last was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Refuse a commit that is too wide. | It is an ordinary backfill, and folders that already have such a commit would still not start. |
| Prepare every share, so that publishing needs no memtable. | Preparing is allowed to fail or prove void, and a restart forgets it. |
| Make any entry beyond a replica's share wait for the turn at large writes. | Shares shrink as replicas join, and those that came first keep what they have. With hung flushes the sum still grows with the logarithm of their number. A turn also ends after 30 s whether or not its flush has, so a full disk would leak one entry each time. |
| Count only what is beyond the shares. | The same logarithm. |
| One account of bytes, taken before applying and held until the flush. | Chosen. |

## Its rules

- **The limit is twice the share `buffers`.** Replicas flush at their share and stop at twice that, so this is the sum that the shares were always meant to allow. At once the share, replicas that fill together would stop just as their flushes begin.
- **Room is taken last.** The order is room for series, the turn at large writes, and then this. Only flushes give it back, and they wait for none of the three. The flush itself lowers the charge: the applying task may be waiting for a turn whose holder waits for that room.
- **A request is 20 MiB at most,** which is a sixth of the smallest node's account. At least half of a full account is in memtables that are beyond their share, and so are being flushed.
- **What an entry really took is charged afterwards,** since a short row can replace a wide one. The account is then in debt, and gives nothing until that is paid.
- **A store that is out of service is not counted.** It cannot flush, so its memory would never come back.
- **Small requests overtake the first in the queue until they have had as much as it wants.** In plain order, a live write would wait behind 700 partitions of a backfill. Smallest first would starve the backfill under steady overload.
- **Waiting counts as advancing while flushes end.** Otherwise the first query after a large commit would get `57P03` after 3 s, and the next `COPY` `53000` after 10 s. While no flush ends, a replica that a query waits for may overdraw by half the share, as full memtables already could.

Applying a batch takes the account's lock once for each entry and twice more. That was not measured on the main job, whose memtables stay far below the limit.

## A wrong guess

The account alone kept three nodes at 270 MiB, until a query came: they then rose to 500, and a lone node died. The bytes had left the account, but lived on in the views that the scan held.
A charge that lay inside each chunk would have counted those, and then deadlocked, with the scan waiting for a replica that waits for the scan's memory. So the scan lets go instead.

At first it kept the views that were ready at once, since those fit the account together. But each query that begins later keeps another account's worth. A test on a full disk showed the 130 MiB of one.
