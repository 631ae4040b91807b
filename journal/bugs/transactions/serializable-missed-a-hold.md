# SERIALIZABLE allowed write skew after a pause

Found by an independent check of a record of requests. Two bookings each counted only itself, and both committed, if one's node had been paused or cut off from the other's.

**Cause.** A commit checked its reads only if its own node had heard of another's hold, and holds can be missed. One that held a table also went on after waiting for 2 s, as if it had its turn.

**Fix.** It needs the votes of most of the catalog's voters, who say when they last heard of another. To check always would fail every copy from a table with steady ingest. A first version asked whether it was the only holder. Among 24 clients it fell from 66 commits to 11 in one run, since holders waited for one another. So each voter now chooses one.

**Cost.** Two or three more round trips for each such commit.

**Still open.** A turn lapses if its node freezes between the check and the writes. The partitions would have to know of turns. `test_a_serializable_commit_whose_node_freezes_after_its_checks_allows_no_write_skew` is expected to fail.

**Test.** `test_serializable_hears_of_a_commit_that_came_while_its_node_was_paused` and `test_a_serializable_commit_that_holds_a_table_still_waits_for_a_slow_one`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
