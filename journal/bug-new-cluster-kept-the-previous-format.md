# A new cluster could keep the previous release's format

An independent review met it once in about thirty starts of a cluster that rehearsed the next release.

**How it showed.** The founder warned that "a node has joined or moved meanwhile", and the cluster wrote the old format until an operator ran `FINISH UPGRADE`.

**The cause.** Raising the format is refused if a node joins between its two steps. The founder tried once, just as the others were joining.

**The fix.** It tries again for 10 s.

**The test.** `test_a_new_cluster_has_that_format_although_nodes_join_while_its_founder_prepares`.

**The cost.** If a node of the old release joins just then, the founder serves clients 10 s later.

**Review.** Another independent review read the fix, and found nothing.
