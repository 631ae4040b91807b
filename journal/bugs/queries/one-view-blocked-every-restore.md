# One view made every backup impossible to restore

**Found by** an independent test of the operator's tools.

**How it showed.** 0.2.0 had restored an aggregate after `DROP COLUMN ... CASCADE`. After the upgrade, it got `42P01`, its table did not expire, and every restore got `42P16`.

**Cause.** [The check of restored views](../security/restored-view.md) also judged a view and a table of one backup. And the planner refused every view of a dropped column.

**Fix.** Two that come from one backup are restored as they were. Such an aggregate reads the dropped column, as in 0.2.0. No statement can make a new one.

**Test.** `test_views_that_were_restored_onto_a_dropped_column_hold_up_no_expiry_and_no_restore` in `tests/upgrades/test_upgraded_views.py`.
