# Taking freed memory again while it is warm

This was later [replaced](one-heap-for-many-threads.md), with mimalloc itself.

## The problem

Under the whole fleet's varied panels, the allocator, `memmove` and `memset` took 2.3 of 26 cores. Call graphs showed no caller above 0.35%, so there was no one buffer to use again.
Most was in `_mi_page_malloc_zero`, whose only work is to load the next block's address. mimalloc uses a freed block again only once its page has no other, so in a large heap it hands out cold ones.

Apart from that, the governor took up to 0.7 cores. With full caches a node stays above two thirds of its budget, where it had the allocator give everything back at each look.

## The options

Three nodes, 1,875 turbines and 100 varied panels a second, as shares of the nodes' CPU outside the kernel. One run each, on a crowded host.

| each thread keeps freed blocks of up to | allocator | with `memmove` and `memset` |
| --- | --- | --- |
| none | 11.6% | 15.3% |
| 2 KiB | 7.9% | 12.9% |
| **128 KiB** | 6.9% | 10.9% |

Total CPU was 16.8, 19.3 and 18.1 s, in the table's order, but the runs read different numbers of blocks. So the gain of 4% is one of shares, and is not shown in totals.
Some of the misses may only have moved to whoever first writes the block.

A thread keeps 8 KiB of each class of sizes, or one block: 1 MiB at most. While memory is tight it keeps only blocks of up to 1 KiB.
Huge pages were tried before, and [gained nothing](cohorts.md).

The governor now purges when the process has grown by a quarter of the share `runtime`, and at each look only when memory is nearly short. That was not timed.
