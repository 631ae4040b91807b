# A node that was away while every voter was replaced never served again

**How it showed.** A node was down while the catalog's three voters were drained and removed. Started with the new nodes on its `join`
list, it said "the catalog has no majority" from then on.

**The cause.** A node asked only the voters of its own copy for the catalog.

**The fix.** While none of those answers, [discovery](../../../crates/node/src/membership/discovery.rs) also asks its seeds, the nodes that it has been
told of and some others that it knows. It copies the catalog of one that is in the same epoch, has a later version, and names other voters.

**The test.** `test_a_node_that_was_away_while_every_voter_was_replaced_serves_again`.

**The cost.** While the catalog has no voter up, each node introduces itself to up to 16 more nodes every few seconds. A node still needs
the address of one that lives.

**Review.** An independent review kept two of five voters away while the other three were replaced. Each found the other answering, so neither
asked anybody else, and neither served again. A node now asks whenever no majority of its voters answers.
`test_two_voters_that_were_away_while_the_rest_were_replaced_serve_again` shows it.
