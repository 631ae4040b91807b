# Status said that any node could go while two could not reach each other

**Found by** an independent test of the replicated core.

**How it showed.** The leader was stopped on that word, and the catalog had no majority.

**Cause.** Each member was judged only against its leader.

**Fix.** A node pings its silent peers through a third. If one answers that way for two seconds, it reports the link as a risk.

**Test.** `test_status_names_a_cut_between_two_followers` in `tests/cluster/test_self_healing.py`.
