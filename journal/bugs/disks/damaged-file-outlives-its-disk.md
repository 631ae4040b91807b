# A bad `format` or `apart` file kept a node from ever starting

An independent review of the fix for [bad sectors](../recovery/bad-sector-needs-an-operator.md) reproduced it.

**How it showed.** Only a node that has been upgraded has `format`, and only one that has met another epoch has `apart`. With a bad sector in `format`, the node exited at every start. If the file was damaged, the node
started over 8,028 times in 90 s. With a damaged `apart` it asked to start afresh 2,132 times. No row was lost.

**The cause.** Neither file was among those that a node waits for or sets aside, so the next incarnation met the same file. And `format` was read before the node looked whether its disk was retired.

**The fix.** Both count as bad sectors, and so does `retired`. A node that starts afresh sets either aside if it cannot read it. It is then like a node with an empty disk, which prepares for the cluster's format when it hears of it.

**The test.** `test_a_bad_file_that_few_disks_have_costs_one_rebuild`.

**The cost.** None.

**Review.** An independent review failed the reads of `format`, `apart` and `retired` on all three nodes at once, the first two for 20 s. All rows were served afterwards. A `format` file of an older or newer version was refused, and no
file was changed. With `format` damaged on all three, they retired their disks, set nothing aside and waited. It did not get as far as a recovery from that, since `recover --trust-disk` does not know the format for rehearsals.
