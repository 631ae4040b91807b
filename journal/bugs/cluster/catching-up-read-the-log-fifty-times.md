# A replica that caught up read its log fifty times over

An independent test of the whole fleet on 18 machines found it.

**How it showed.** A follower that had fallen behind in a load was still 220 s behind long after the load had ended. Reading the log was 93% of its applying.
On one host, a node that had missed 40 MiB of log read 2,300 to 6,200 MiB to apply it.

**The cause.** Each turn at applying read 4 MiB of compressed entries, stopped after 4 MiB of decoded rows, and threw the rest away. A fleet's writes decode to over 30 times their size.
A large write was read up to three times before it had its turn and its room. It all began once a replica was behind the log's cache, so one that lagged became slower.

**The fix.** A replica [keeps](../../../crates/node/src/replica/read_ahead.rs) what it has read until it has applied it. The replicas of a node share one allowance for that, which is a sixth of the log's share of memory.
Each read takes at most half of what is left, so a thousand replicas that are behind read small pieces and keep no more.

**The cost.** The allowance came out of the log's cache, which had a third of the share and now has a sixth. From about 10 GiB on, the cache is at its limit of 64 MiB as before.

**Still so.** raft-engine reads a whole batch for any entry, and a follower that catches up writes batches of many megabytes with all its partitions in them. So it reads each once or twice for each partition.
With an eighth of the share and reads of a quarter of it, four partitions still read 444 MiB for 40. Smaller batches would need an fsync each, since only the last may be torn.

**The tests.** `tests/writes/test_catching_up.py` counts the bytes that a node reads as it replays its log: 13 times the log before the fix. `read_ahead.rs` has unit tests of the allowance.
