# The catalog demoted a sound voter and kept a dead one

**How it showed.** Of five voters one was dead, and another was drained. `status` said that a node could be lost, and a third disk was
emptied at once. The catalog then had two of four voters, and no majority for good.

**The cause.** The planner dropped the first voter that had to go, whatever became of the rest. The group's leader then demoted it as long
as a bare majority of the rest had answered lately.

**The fix.** While the voters become fewer, the [planner](../../../crates/catalog/src/repair/voters.rs) drops a silent one before a sound one. A
[leader](../../../crates/log/src/steering.rs) does not demote a voter that answers if the group could then no longer lose one, and could before.
The second rule covers a voter that dies after the plan was made.

**The tests.** `when_five_voters_become_three_a_silent_one_goes_before_the_drained_one`, and the cases with five voters in
`a_group_moves_in_the_order_that_risks_least`.

**The cost.** A voter that is away for a moment during a drain may lose its seat to a node that is there.

**Review.** An independent review paused one of five voters and drained the leader, in both orders. The three sound ones kept their seats, and
served on when one of them was killed. It read the leader's rule for a wait without an end, and found none: a silent voter that holds it up is
replaced after the grace time.
