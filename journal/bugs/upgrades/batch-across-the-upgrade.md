# A batch that was sent again across FINISH UPGRADE was saved twice

It was noted as a cost of hashing an attempt's digits with its user, and an expected failure showed it.

**Cause.** In a table without a key the digits name the rows, and from format 17 on that name is another.

**Fix.** In a table from before the upgrade, a batch leaves out the rows that are stored under the bare digits. Nothing is written under those, so nobody can change another's rows.

**Cost.** Each such batch asks a leader once more. Digits that were used before the upgrade stay common to all users in that table. An earlier attempt that is still on its way, and lands after the look-up, is not seen.

**Test.** `test_a_batch_that_is_sent_again_across_the_upgrade_is_saved_once`.
