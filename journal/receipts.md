# Proving that a stopped disk is current

With one of three nodes down, restarting another one's container stopped the cluster, even after SIGTERM. A new container has no mark, so its
members are in [doubt](old-disks.md), and settling a doubt takes both other voters. The rule stays. What is new is a second way to show that the disk is
not old: a receipt that a stopping node leaves with its peers, and that works once. `log/src/receipt` describes the protocol.

## Choices

These were settled by argument. The model then checked the result, and has a broken variant for each rule.

**Holders keep receipts in memory only.** On a disk, a receipt could be rolled back to before it was spent. In memory, a holder that is
restarted, rolled back or wiped just forgets, and the node is in doubt as it always was.

**The holder draws the number.** If the node did, a late repeat of its request could revive a spent one.

**Every start spends the receipt, even one that has its mark.** Otherwise a copy from that stop could still use it later. This is the price,
and it cannot be avoided. Say node 2 restarts with its mark and works with node 3 while holder 1 is cut off. Later a copy of 2 meets 1, with 3 down. Those two see exactly what they
would see if 3 had been down all along. So either 2 waits for 1, or the copy is trusted.

**All of the catalog's other voters hold one, and not a single peer.** With a single holder, the loss of that node during any routine
restart would block the restarted one, which is worse than before. With several, half must answer to spend it and a majority must honour it. So on three healthy
nodes either peer is enough to go on. The cost is that the receipt is of no use if the third node dies *after* the stop. A single holder would
cover that half of the time, and no scheme can cover it always, since two proofs must meet at some holder.

**A node that is stopping issues none**, and a lone holder is asked again for 600 ms. So stopping a whole cluster at once leaves no node
waiting for one particular peer. Stopping it one node at a time does: the last but one waits for the last.

Not built: receipts that expire, since safety would then rest on clocks; and taking a refused connection as proof that the holder's process has gone,
since firewalls and proxies refuse connections too.

## What the model found

The model runs the real state machine, with messages that can arrive any number of times at any later moment. Its first version only copied disks
that had a receipt, on the reasoning that any other copy is doubted anyway. Searching two stops deep showed that to be wrong:

1. The node stops cleanly.
2. An *earlier* copy of its disk is started. It settles its doubt in the usual way, and makes promises.
3. The disk with the receipt is put back. Nobody has spent the receipt, so it is honoured, and the promises are forgotten.

The earlier copy cannot spend a receipt that it has never seen. So every process now revokes whatever the catalog's voters hold for its node. It does not wait for their
answers. Waiting would add a way for every reboot to hang, and would still not be airtight, since an old copy has an old list of voters. What is left is
a copy that runs without ever reaching the holders. The model states that as its one assumption, and shows that it fails without it. That case is [left to the peers](bugs/recovery/receipt-honoured-after-an-earlier-copy.md) that settled the copy's doubt.

| search | states | in which a receipt settles a doubt |
| --- | --- | --- |
| one holder | 15,568 | 658 |
| two holders | 384,341 | 21,217 |

Each has one clean stop, two more starts, one copy that can be swapped in and out, one restart of a holder, and any crashes. With revocations, a search of two stops had not
ended after ten minutes, so that is **not** covered. Nor did 3,000 random walks help: they missed rules that were broken on purpose, and were not kept. The log's simulation covers many stops at random: its 2,000 seeds left 11,002 receipts,
and put back 238 old disks that had one. `of_two_stops_in_a_row_only_the_later_copy_is_trusted` tells the plainest case of two stops.

    cargo test --release -p trefoil-log receipt -- --nocapture
    cargo test --release -p trefoil-log clean_stops -- --nocapture
