# Removed replicas left memory behind, or piled up

An independent test of growth found both.

**How it showed.** After 82,000 partitions had been made and purged, nodes without any had about 170 MiB live. And when a table of 512 shards was made and purged in a loop, a node came to store over twice the replicas that it had room for, until writes got `57P03`.

**The causes.** The list of replicas that may give up their series kept a weak reference to each, and so its allocation. Removals ran four at a time, each waiting for a round of the log, and not at all while replicas were being started.

**The fix.** A replica leaves that list when it is stopped. Removals run 64 at a time, and go on beside starts.

**The test.** Both cases were run again on real processes. Neither has a test here yet.
