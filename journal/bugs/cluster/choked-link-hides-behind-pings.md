# A link that lost large packets stalled writes once the catalog changed

**Found by** an independent check of the promises.

**How it showed.** No write succeeded for 8 to 23 s.

**Cause.** A lost reply with the catalog's change blocked the connection that pings use. The peer then counted as silent, so no echo was sent, and the node kept its leads.

**Fix.** The ping before an echo, and the complaint after it, use the echoes' connection, and go to suspects too.

**Test.** `test_a_leader_that_gets_no_large_message_is_replaced_although_the_catalog_has_changed` in `tests/cluster/test_self_healing.py`.
