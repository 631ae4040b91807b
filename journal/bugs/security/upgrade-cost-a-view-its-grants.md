# A view that was dropped before the upgrade lost its grants

**Found by** a review of [an earlier fix](restored-view-identity.md).

**How it showed.** It came back without them, or got `0A000` until `FINISH UPGRADE`. In 0.2.0 it kept them.

**Cause.** Format 15 does not record which table a view read, so every table counted as a stranger.

**Fix.** The table is known if it was dropped with the view, or while the catalog remembers the names of then, which is for 15 minutes.

**Still open** is a view that was dropped alone before that. Taking the only older table with the same columns was written, and taken out: if the view's own had been purged, the grants would have opened its twin.

**Test.** `tests/upgrades/test_upgraded_views.py`, and two tests in `catalog/src/redefinition.rs`.
