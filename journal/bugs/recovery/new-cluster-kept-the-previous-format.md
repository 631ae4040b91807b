# A new cluster could keep the previous release's format

**Found by** an independent review, once in about thirty starts. Later a rerun of [a replaced column](../transactions/replaced-column.md) lost a value once, while the host's disk was full.

**How it showed.** The cluster wrote the old format until an operator ran `FINISH UPGRADE`, and so lacked every fix that needs the new one.

**Cause.** The founder entered its catalog first, and then upgraded it. That is refused if a node joins meanwhile. The first fix tried again for 10 s, which left a full disk and a founder that was killed. Either has now been shown to lose that value.

**Fix.** The founder sets the format before it enters its catalog, and admits nobody until it has done both. It starts at the same step after any fault.

**Cost.** A node of 0.2.0 cannot join a cluster that this release has founded, where it used to have a moment.

**Tests.** The two named `test_a_new_cluster_has_that_format_although_…` in `tests/upgrades/test_upgrades.py`.
