# A large reload undid others' changes to its new rows

Found by an independent test of the fixes to transactions. A correction that came during the commit was acknowledged, and then gone.

**Cause.** The new rows are saved twice, the second time in one write with the deletion. The check of that write excused any change to their keys.

**Fix.** The second write expects those rows to be as they were at the stamp of the first, in each partition. A snapshot after the first would have left a gap.

**Cost.** Those keys are looked up twice more. A commit that is refused so gets `40003`, and leaves both the old rows and the new.

**Test.** `test_a_large_reload_undoes_no_correction_of_a_new_row`.
