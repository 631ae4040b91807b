# Eviction deadlocked with a large write

**How it showed.** An independent review sent a write of a million rows to each of two old partitions, whose series did not both fit a node of 512 MiB, while a flush was slow. Neither was ever applied, and queries of the
table failed with `57P03`. No dormant replica on that node could have woken again until a restart.

**The cause.** [Eviction](series-of-old-partitions-added-up.md) and writes in parts were built side by side. A replica keeps its turn at large writes between the parts of a large entry. The second replica evicted the first
in between, took the room for series, and waited for the turn. The first kept the turn, and waited for the room, at the head of the node's queue.

**The fix.** A replica gives up its turn before it waits for room for its series. So the two are always taken in one order.

**The test.** `test_a_replica_that_is_evicted_in_the_middle_of_a_large_write_lets_another_apply_its_own`.

**The cost.** The evicted replica reads its entry from the log again.

**Review.** An independent review tried large writes and overwrites to four such partitions at once, on a node of 512 MiB whose flushes were not slowed. All were applied, and the totals were right.

**The test had a race.** It wanted the second write saved while the flush still hung. Such a write is now staged in two parts, and if the first fills the buffer before the second is logged, that is refused with `53000` until a flush ends, as documented.
It failed so in one full run, and in 4 of 16 on a busy host. That cause was read from its files and the code.
A round whose second write has to wait must now still end with every row, and is then repeated, up to eight times, until one has both writes saved under the hanging flush. Its rows and limits are the same.
