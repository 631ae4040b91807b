# Large loads in a row added up in a node's memory

**How it showed.** One client's `COPY`s of 59 MB took a node of 512 MiB to 980 MiB in two dozen loads, and its peers to 800 MiB. Ten seconds after the last, it still held 490 MiB that no share knew of.

**The causes.** There were three. With the allocator's arenas turned off, the process's map showed one block of 10 to 18 MiB for each thread that applies entries.

- raft-engine reads a whole batch to get one entry, copies it, and keeps the copy for the calling thread until that reads another. Up to 16 threads apply entries, and none of them ends. All could also be reading at once.
- The allocator keeps freed memory for a second. Asking for it back was not enough: the same loads peaked at 670 MiB, and at 520 MiB with no delay. Probably small pages are cut from that memory first, and then keep it.
- The node that received a load held its parts until all were split, and then sent all its writes at once, each with its copies.

**The fix.** The log is read back on a thread that ends with the read, one at a time for each 32 MiB of the share `log`. A purge has such a thread too. With under 512 MiB of room, the allocator keeps nothing.
Buffers of 32 MiB and more go to the C library, which grows them without a copy. Parts are dropped as they are split, and a statement has at most half of the share `log` on its way, or one write.
Ten loads now take that node to about 430 MiB, and its peers to 340 MiB, where they took 810 and 650. Three dozen took it to 477 MiB, which it reached in the first sixteen.

**The tests.** `test_one_clients_large_loads_in_a_row_fit_three_of_the_smallest_nodes` and `test_a_node_keeps_nothing_of_an_entry_that_it_has_read_back_from_its_log`. Both fail without the fix. The first makes six loads, for the sake of its time and its margin.

**The cost.** Each read of the log from the disk starts a thread, and on a node of under 1.3 GiB such reads go one at a time. Without the allocator's delay, the loads took up to two thirds longer, on a host that was too crowded for a good measurement.
A large load into a cluster without a majority is refused later on a small node, since its writes find that out a few at a time.

**Review.** An independent review read the allocator and found it sound. Queries with limits, offsets and lengths in the billions behaved as before it. It only read the turns at the log: the thread that votes never waits for one,
and a read goes on in place if no thread can be had. On a node of under 1.3 GiB, one read that hangs holds up the others that need the disk.
The test's six loads peaked at 320 to 410 MiB, and at 650 to 740 MiB without the fix. Three dozen peaked at 470 MiB.

Another independent review made one read hang on real nodes of 512 MiB. raft-engine holds its group's lock while it reads, so the node's log stops at that group's next write, whatever the turns. It is then a disk that hangs:
one node alone took no more writes, and three went round it, with one stall of 4 s. But while that group is quiet, the node would look sound and be unable to apply entries that it has to read back, the catalog's among them. That was read, and not seen.
A read now loses its turn after 5 s (`a_read_that_hangs_keeps_the_only_turn_for_a_while_but_not_for_ever`). It costs one more batch in memory for each read that takes so long.

Another independent review read the turns that run out. No waiter can miss its turn, since each wakes when a turn ends or runs out, and the test does not depend on speed.

**A read that hangs, measured.** A leader's read of its log was made to hang while it sent old entries to a follower that had returned. In three runs the longest write and query through another node took 0.6 to 0.7 s together, and with a hanging fsync
in its place 0.5 to 0.7 s. Another node led, no row was lost, and `status` said that the cluster could not lose a node. So it costs what any disk that hangs does, and no promise was seen to break. The stall of 4 s was not seen again, and its cause was not traced.
