# `FINISH UPGRADE` changed the buckets of views and pins

**Found by** independent tests of the upgrade.

**How it showed.** Days at `'+02:00'` began at another hour. A view's column changed its type, and a materialized view could no longer be refreshed.

**Cause.** The meaning of `time_bucket` went by the catalog's latest format.

**Fix.** A view records whether it is from before format 17, and the catalog when that began. This replaces the marks in an aggregate's grid.

**Test.** `test_views_and_pins_keep_their_buckets` in `tests/upgrades/test_upgraded_views.py`.
