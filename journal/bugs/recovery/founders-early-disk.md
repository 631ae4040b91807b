# The founder's early disk split the cluster

**How it showed.** A cluster grew from one node to three, and node 1 rebooted on a copy from when it was alone. It answered without the later rows, and saved more.
The sound nodes then took its stamps, and gave its answer too.

**The cause.** A sole voter ended its doubt by asking itself. And a leader that was behind its asker just sent no changes with its stamps.

**The fix.** The log holds a sole voter at each start, until the node lets it go (`node/src/sole_voter.rs`). For the catalog, the node asks its seeds and the peers that it has noted what
they have [heard of its disk](disk-goes-back-with-its-mark.md), and after a reboot listens for 2 s. It waits for an answer wherever there is a sign that others joined: a list of peers from a
later catalog, other voters in its own catalog, or seeds that have never joined. For a partition it gets a fresh catalog, and asks the replicas named there. A leader whose catalog is older than the
asker's gives no stamp.

Retiring the disk on seeing a higher version of the catalog was considered and dropped. A node's file of the catalog trails its log, so an honest founder could have been retired.

**Tests.** `test_a_founder_on_a_disk_from_when_it_was_alone_does_not_carry_on_alone`, and a story in `log/src/simulation/lineage.rs`. The refusal of stamps is in `a_leader_whose_catalog_is_older_than_its_askers_gives_no_stamp`.

**The cost.** A node that is alone serves 2 s later after a reboot or a forced recovery. A founder whose seeds have never joined waits for them after a reboot.

**Review.** An independent review killed and rebooted clusters of one and two nodes under load, rebooted the lone survivor of a forced recovery, and killed a founder just as a second node joined.
Each came back with every row. It found that the fix had caused [a new bug](lone-node-gave-way-to-a-rehearsal.md), and added the test of stamps.

A second independent review found that such a founder, once retired, waited for ever unless it had a `join` list, since its old catalog names nobody to apply to. It now also applies to its noted peers, and to members that had called it. The first test above checks that it joins.
