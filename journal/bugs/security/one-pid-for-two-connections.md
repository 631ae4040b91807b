# `pg_terminate_backend` also ended another connection

**Found by** an independent test of teams, and by a check of a recorded history, on 0.3.0.

**How it showed.** Ending one connection ended another user's on another node, within about 700 connections from one host.

**Cause.** The pid was a hash of the client's address and port. Linux gives one port to connections to different destinations.

**Fix.** The node and the protocol are hashed too, from `FINISH UPGRADE` on, since all nodes must agree.
A counter would be exact, but nodes report their clients in messages that can take no new field. So two connections still
share a pid by chance, once in 2^31 pairs.

**Test.** `test_a_pid_names_one_of_two_connections_that_have_one_address` in `tests/rights/test_bystanders.py`.
