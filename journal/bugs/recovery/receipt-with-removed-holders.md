# A node whose receipt was held by removed nodes stayed mute

**How it showed.** A node was stopped cleanly, and two of the catalog's three voters were then drained and removed. When it came back it
served clients, but waited for ever to spend its receipt, and voted in no group.

**The cause.** Only a holder whose disk had been replaced counted as having refused the receipt.

**The fix.** A holder that has been [removed](../../../crates/node/src/membership/rejoin.rs) counts so too. The node then clears its doubt by its peers, as
after a power cut. It is not taken for an emptied disk in any other way, since that would lower the number of reports that clear a doubt.

**The test.** `test_a_node_whose_receipt_is_with_removed_nodes_votes_again`.

**The cost.** None.

**Review.** An independent review read the fix. A removed holder that still runs keeps its number unspent, and could honour it for a later copy of the stopped disk. [The peers](receipt-honoured-after-an-earlier-copy.md) that settled the doubt in between now refuse that copy.
