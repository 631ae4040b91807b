# A DELETE is refused behind one cut link

Found by an independent check of a record of requests. It got `57P03` although every node was up, also in 0.2.0.

**Cause.** A majority of the replicas must count its rows, and each was asked directly. With the link to the leader cut, the node's own replica lagged, so only the third could count.

**Still open.** Asking that replica through another, with `Peers::call_via` in `count_in`, passed the test. It was left out because it had not been through the simulation, and nothing is lost.

**Test.** The expected failure in `tests/writes/test_cut_deletions.py`.
