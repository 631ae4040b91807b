# A view that 0.2.0 had filled was never locked

Found by an independent test of the operator's tools. A materialized view's inner view was replaced on 0.2.0. After the upgrade its former table got row security, and readers still saw those rows.

**Cause.** Origins begin at the upgrade, from what the names then lead to.

**Fix.** Enabling row security locks each such view that is younger than the table, reads a plain view, and no longer leads to the table. That locks some needlessly. The catalog's former declarations would be exact, but last only 15 minutes.

**Open.** Row security from before the upgrade locks nothing, or the upgrade would lock every such view in any cluster with a policy (`test_an_old_view_is_locked_by_row_security_from_before_the_upgrade`).

**Test.** `test_a_view_that_an_earlier_query_may_have_filled_is_locked`.
