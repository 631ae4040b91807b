# The largest writes could take a small node past its memory

**Found by** [an independent review of the tests](../tests/checks-that-were-too-lax.md).

**How it shows.** Nine writes of 85 MiB, just under the limit, went to three nodes of 512 MiB on a busy host. In six runs the highest peaks were 374, 417, 432, 447, 472 and 534 MiB.

**Cause.** The limit of a sixth of `--memory` allows for four copies of a write. The peaks rise in steps of one write, and the last has five. None of those copies is admitted by the budget.

**What was tried.** Five writes of 64 MiB peaked at 341 MiB, and at 393 while flushes hung. But a limit that low could refuse the batches of a long `COPY`.

**Fix.** A write of several parts that passes a quarter of the log's share of memory is [staged](../../coordinating-transactions.md) in entries of 2 MiB, or of one part. Only line protocol, and `COPY ... ATTEMPT` with its batches of 64 MiB, still make one entry of a batch.

**Test.** `test_the_largest_writes_fit_three_of_the_smallest_nodes` sends writes of 125 MiB while one node's log hangs.
