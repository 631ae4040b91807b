# A lone node gave its disk up for a rehearsal, at its next start

**How it showed.** An independent review found it. One node was left of three, after a forced recovery. A copy of its disk was restored at the address of a lost node, which was still on its join list.
The running node stayed apart from the copy, as it should. At its next start it retired its own disk, which had the later rows.

**The cause.** A sole voter [asks its seeds](founders-early-disk.md) before it leads, and gave way to any later epoch. It did not read the file in which a node saves that it
[stays apart](../cluster/cut-off-node-takes-the-cluster.md) from one. The two rules were written at the same time.

**The fix.** It reads that file too.

**Tests.** `test_a_lone_node_that_has_stayed_apart_from_a_rehearsal_does_so_after_a_restart`.

**The cost.** None.

**Review of the fix.** Another independent review found that a lone node which was stopped before the rehearsal began still retires its disk, if the rehearsal has a lost member's address. From reading, a sole voter did not check for a rehearsal on a removed machine either. [Both are mended](rehearsal-on-a-removed-machine.md).
