# A DELETE was refused behind one cut link

Found by an independent check of a record of requests. It got `57P03` although every node was up, also in 0.2.0.

**Cause.** A majority of the replicas must count its rows, and each was asked directly. With the link to the leader cut, the node's own replica lagged, so only the third could count.

**Fix.** A replica that cannot be reached is asked through another. Such a count has 30 s.

**Test.** `tests/test_cut_deletions.py`.
