# A recovery on a node that was only cut off took over the cluster

**How it showed.** An admin who had been dropped while one node was away ran `RECOVER` on that node. When the network healed, the
healthy majority gave up its disks. A saved row was gone, and the dropped user was an admin again.

**Cause.** `RECOVER` was judged by the node's own list of users, and any node gave way to any later epoch.

**Fix.** Without the catalog's majority only the first user may recover, since that one cannot be dropped. And a node gives way
only if its side lacks a majority of the catalog's voters, or no node of that side has served since it started. Otherwise it stays
apart, saves that decision, and says so in `status`. Lost nodes that return together still give way, because each looks for a
later epoch before it counts as having served.

**Tests.** `test_a_node_that_is_recovered_while_cut_off_takes_neither_rows_nor_users_from_the_majority`.

**Cost.** Other admins cannot recover a cluster that has no majority. Lost nodes that formed a majority out of the survivors'
reach now need an operator to empty one side. A majority that is down, or wholly restarting, at the moment when it first meets the
later epoch cannot be told from lost nodes. It gives way, and keeps its disks.

**Review.** An independent review froze the named nodes, and did not kill them, on three nodes and on five. On three the sides stayed apart and
said so. On five the disks were kept, and their rows came back by the guide's steps, export and import included. A majority that is
wholly stopped when a rival appears [still gives way](../recovery/rehearsal-on-a-removed-machine.md).
