# A forced recovery brought back a dropped admin in silence

**Found by** an independent test of rights.

**How it showed.** An admin was dropped while a node was down. After a recovery from that node alone, it logged in.

**Cause.** The survivor never heard of the drop, and no disk that did is left. So it cannot be prevented, short of locking everyone out.

**Fix.** `trefoil recover` says so, and names everyone who can log in.

**Test.** `test_a_recovery_without_a_majority_takes_the_password_and_the_nodes_own_folder` in `tests/test_logins.py`.
