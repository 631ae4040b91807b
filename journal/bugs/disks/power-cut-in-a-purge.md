# A power cut could tear more of the log than a start checks

**How it showed.** The power was cut while the log moved entries for the second time, and one unsynced block was lost. A lone
node never served again. And on a file system that keeps a name only once its folder is synced, a new cluster lost its first log files.

**The cause.** A start checks the entries of only the last batch in a file. A purge wrote several batches for one fsync, so a torn
one could replace the sound copy. raft-engine also syncs its folder when it changes files, and not when it makes the first.

**The fix.** [The log's file system](../../../crates/log/src/files.rs) syncs each batch of a purge, and syncs the folder after a start and
after each deletion. A start syncs the last files before it writes, since a killed process may have left a batch unsynced. A node
also syncs its data directory at each start, the folders above it at the first, and the folder into which a retired disk is moved.

**The tests.** `test_a_power_cut_can_tear_only_the_last_batch_that_the_log_has_moved` checks the order of the calls.
`test_the_first_files_of_a_cluster_outlast_a_power_cut` and `test_random_failing_calls_and_power_cuts_lose_nothing_and_need_no_operator`
cut the power. For that, the tests' preloaded library records what each fsync makes durable, and `Power.cut` leaves only that, with any
chosen blocks of the rest.

**The cost.** A purge makes one fsync for about each 128 KiB that it moves, and one for each file that it deletes, on its own thread.

**An attempt that failed.** A test that tore such a batch on a real process took over two minutes, since the log waits nine purges
before it moves a busy group's entries.

**Review.** An independent review ran the log alone, with random batches and purges, and killed it or failed a call at 1,173 random
calls on its files and its folder, over half of them in a purge or a change of files. Most were followed by a power cut that tore unsynced
blocks or lost unsynced names. Every log opened, none was called damaged, and every confirmed batch was there. Twelve such cuts in the purges
of real nodes, of one and of three, held too.
