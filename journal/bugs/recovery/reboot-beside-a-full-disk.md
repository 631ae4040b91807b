# A reboot beside a full disk stopped three running nodes

**Found by** an independent check of a record of requests.

**How it showed.** One disk was full, and another node was killed and lost its mark. Writes and queries failed until there was room.

**Cause.** The entry that vouches for a member must commit without it, and the full follower took none. But that follower's heartbeats kept the leader in office, and nobody answers a survey while there is a leader.

**Fix.** Once a voter has asked in vain for an election timeout, followers without room no longer count as present. The leader then resigns, and the survey runs as after a power cut.

**Test.** `test_a_rebooted_node_gets_its_votes_back_beside_a_full_disk` in `tests/cluster/test_overdue_nodes.py`.
