# A view that 0.2.0 had filled was never locked

Found by an independent test of the operator's tools. A materialized view's inner view was replaced on 0.2.0. After the upgrade its former table got row security, and readers still saw those rows.

**Cause.** Origins begin at the upgrade, from what the names then lead to.

**Fix.** Enabling row security locks each such view that is younger than the table, reads a plain view, and no longer leads to the table. That locks some needlessly.

**A second fix.** That left row security from before the upgrade, and views in the trash. The catalog's former declarations were thought to last only 15 minutes, but format 15 forgets them only at that view's next change. So the upgrade traces the queries that they show.

**The third fix** replaces the first. A later change of the inner view, or a new name of the table, still lost that trace. So as format 18 begins, every table of 0.2.0 becomes an origin of each such view, and of one in an old backup. That locks most of them in a cluster with a policy, until they are refreshed and unlocked. We had shied away from that cost, but a refusal is mended in two statements, and a leak is not.

**Test.** `tests/upgrades/test_views_filled_before_upgrade.py`.
