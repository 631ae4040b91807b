# A sleeping partition left a returned node "catching up"

**How it showed.** A node was cut off while its sealed partitions slept. `verify` woke them, and they elected other leaders and slept
again. After the cut the cluster said for up to an hour that it could not lose a node.

**The cause.** A leader falls asleep without the members that do not answer, and counts on those to stand for election when they are back.
One that has slept through it all never does.

**The fix.** Every five seconds a node [pings](../../../crates/node/src/replica/seal.rs) the nodes that lag in the sleeping groups which it
leads, and wakes those groups if the node answers. A dead member still keeps nobody awake.

**The test.** `test_a_member_that_slept_through_an_election_is_brought_level`.

**The cost.** One look at each resting replica every five seconds.

**Review.** An independent review cut or paused a member while its partitions were reopened, written and sealed again. It was brought level. With
a log of the usual length, a member that has only missed an election or a `verify` is not far enough behind to be woken. It has every row, and
`status` is right. But until its group next wakes, `system.replicas` shows it an entry or two short, and as a leader if it was one.
