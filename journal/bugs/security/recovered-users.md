# A forced recovery brought back a dropped admin in silence

**Found by** an independent test of rights.

**How it showed.** An admin was dropped while a node was down. After a recovery from that node alone, it logged in.

**Cause.** The survivor never heard of the drop, and no disk that did is left. So it cannot be prevented, short of locking everyone out. That would stop every gateway after each recovery. To have `DROP USER` wait for every node would keep a thief in while any node is down.

**Fix.** `trefoil recover` says so, and names everyone who can log in.

**Test.** `test_a_recovery_without_a_majority_takes_the_password_and_the_nodes_own_folder` in `tests/rights/test_logins.py`. `test_a_forced_recovery_brings_back_no_dropped_user` is expected to fail.
