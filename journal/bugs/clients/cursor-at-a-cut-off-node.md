# A node that was cut off served cursors to dropped users

**Found by** an independent test of rights.

**How it showed.** `FETCH` gave rows after `REVOKE` had returned.

**Cause.** A fetch went by the node's own catalog, however old.

**Fix.** A fetch needs a stamp from the last 10 s, as a stale read does. So in a longer loss of the majority, only `trefoil` can fetch.

**Still open.** The `system` tables are served. They are promised to work without a majority, and a node that is cut off sees just what the last survivor does. So no rule at that node can keep both promises.

**Test.** `test_a_node_that_is_cut_off_goes_by_no_rights_of_the_past` in `tests/queries/test_stale_reads.py`. The rest is an expected failure in `tests/rights/test_cut_off_nodes.py`.
