# A node that was cut off went by rights of the past

**Found by** an independent test of rights, and a check of a record of requests.

**How it showed.** It gave a dropped user's stale read all rows. It told a user who had been granted `42501`, on which no client tries another node.

**Cause.** It went by its own catalog, however old.

**Fix.** A refusal of a read or a write first takes a stamp. A stale read needs one from the last 10 s, and a statement that takes a right away waits that long unless every node confirms it. A node cannot tell being cut off from the loss of its peers, so this costs stale reads in a longer loss of the majority. The `system` tables stay readable, since an operator needs them then.

**Test.** `test_a_node_that_is_cut_off_goes_by_no_rights_of_the_past` in `tests/test_stale_reads.py`.
