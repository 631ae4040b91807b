# A power cut with an emptied disk and an old copy lost saved rows

**Found by** an independent check of the promises.

**How it showed.** While the third node was away, one disk was copied. A power cut then emptied another, and the copy was put back. The cluster served without the later rows, and only warned.

**Cause.** A survey takes an emptied disk for the only bad one.

**Fix.** A node notes the inode of its log's mark. If that has changed, its files are a copy, and its surveys wait for the emptied disk until peers have vouched for it or `recover --lost` names that disk.

The price is that a current disk which was just moved [waits too](moved-directory-waits.md), if another is emptied at the same time. The recovery then loses nothing.

Two other ways were dropped by argument. To wait after every power cut that empties a disk would need an operator for one bad disk. So would waiting whenever the third node had been away.

A snapshot of a whole volume keeps its inodes, and still looks like an honest disk. Two copies and no emptied disk look like two nodes that were moved.

**Test.** `test_a_power_cut_that_empties_one_disk_and_puts_back_a_copy_of_another_waits_for_an_operator` in `tests/disks/test_old_disks.py`.
