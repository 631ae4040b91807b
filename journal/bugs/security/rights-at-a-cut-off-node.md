# A node that was cut off went by rights of the past

**Found by** an independent test of rights, and a check of a record of requests.

**How it showed.** It gave a dropped user's stale read all rows. It told a user who had been granted `42501`, on which no client tries another node.

**Cause.** It went by its own catalog, however old.

**Fix.** A refusal of a read or a write first takes a stamp. A stale read needs one from the last 10 s, and a statement that takes a right away waits that long unless every node confirms it. A node cannot tell being cut off from the loss of its peers, so this costs stale reads in a longer loss of the majority. The `system` tables of queries, users and the audit log take a stamp too, since they showed a dropped admin what others were doing. The rest stay readable. The node cannot refuse those to a dropped user without refusing `status` to every other admin in an outage.

**Test.** `test_a_node_that_is_cut_off_goes_by_no_rights_of_the_past` in `tests/queries/test_stale_reads.py`, and `test_a_node_that_is_cut_off_tells_a_dropped_admin_nothing_of_other_users` there.

**The second fix.** The node holds and hears the same whether its peers are down or have dropped the user, so it fails closed. The lease is now the node's, and not each connection's, and every query of any user but `trefoil` needs it. That replaced two checks by one. Monitors with users of their own keep `/metrics`, which has no rows and no statements (`tests/rights/test_cut_off_nodes.py`).

**Two of the same kind.** A recovery without most voters brought back dropped users and old passwords. No survivor can know of them, so it locks every login but `trefoil`'s until `CONFIRM USERS`. Only `trefoil` can order such a recovery, so nobody is locked out. Locking after every new epoch was rejected: a restore from copies has no client, and would shut out an operator who has only another admin's password. And `restore --as` brought back revoked grants, so it now gives none (`tests/rights/test_revived_rights.py`).
