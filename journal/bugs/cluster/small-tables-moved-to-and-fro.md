# Small tables were moved to and fro for as long as a large one was written

An independent test of the whole fleet on 18 machines found it.

**How it showed.** Of 223 moves, 139 were of tables with a few rows, and one partition moved 19 times. On five nodes of one host, four tables of one row made 69 to 84 moves a minute with no fault.
With zones, `status` was unhealthy for a few seconds during each.

**The cause.** Only sealed or tiny partitions may move to even out bytes. A move was made if it left the giver no lighter than the taker, so its margin was the replica's own weight.
Two nodes that hold a growing partition overtake each other by far more at every flush, and the tiny replicas followed the lighter one. They could not have mended the difference anyway.

**The fix.** The margin is a quarter of the bytes that either node has in growing partitions. The loads must differ by that much, and all that the giver could move must weigh that much too.
Where every partition is sealed, the margin is zero, and nothing has changed.

**What failed.** We first asked that the taker be under its fair share, and then that the two be a tenth of a share apart. Both left the survivors of a lost zone uneven: the lost nodes keep their shares
until they hold nothing, so all the others are over theirs.

**The tests.** `nothing_moves_to_and_fro_while_the_replicas_of_a_growing_partition_overtake_each_other` and `replicas_that_could_not_even_out_two_nodes_stay_where_they_are`, in `crates/catalog/src/placement/tests.rs`.

**Still so.** A growing partition is never moved for its bytes, so nodes may differ by as much as their open windows do.
