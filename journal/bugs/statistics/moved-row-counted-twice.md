# A row that moved out of a group as that was kept counted twice

**Found by** a reading of the fixes of [kept groups](../../kept-groups.md), and then reproduced. The reading suspected the group that the row moves *to*. That race already got `40001`.

**How it showed.** A transaction moved a row to another day. Before it committed, a deletion thinned the old day, and so kept that group with the row in it. The commit succeeded, and both days counted the row.

**Cause.** A move is a deletion and an insertion. A commit fails if its rows' times were frozen since its statement judged them, but deletions are spared, since to delete more of a frozen group loses nothing.

**Fix.** The deletion of a move counts as a write there. The commit gets `40001`, and the second try is refused as any move out of a kept group is.

**Test.** `test_a_row_does_not_move_past_a_group_that_is_kept_meanwhile`, in both directions.
