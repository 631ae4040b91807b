# Where a node's memory went

## The problem

Under the whole fleet a node held 7.5 GB, of which its shares counted 1.9. The governor purged without pause, on 0.8 cores, and shrank the caches.
Memory was often short, so memtables were flushed at a quarter of their size, in shorter runs.

mimalloc gives each thread pages of its own for each size, of up to 4 MiB, and a node has over a hundred threads. Each makes tiles or frames that outlive its scratch space,
and one live block keeps a page. Its release build cannot say how much is live, so that mechanism is inferred. What was measured is that the same load has 3.1 GB live under jemalloc.

## The options

| | |
| --- | --- |
| Purge sooner | The governor did so already, every few milliseconds. |
| Fewer threads | Their pools keep the priorities apart. |
| A heap for the caches | Not built. Entries are made in scratch space and kept, so each would have to be copied. |
| **jemalloc, with four shared arenas** | One thread fills another's holes. Its caches of freed blocks replace [our own](recent-blocks.md). |

Arenas have locks, and a thread of low priority may lose its core while it holds one. So each niceness has arenas of its own. That precaution was not measured.

Six nodes of 8 GiB, `wide` with `varied` panels, one run each on a shared host. The second has other work on queries too.

| | mimalloc | jemalloc |
| --- | ---: | ---: |
| the fullest node's peak, GiB | 7.5 | 4.0 |
| the governor, cores | 0.8 | under 0.1 |
| flushes and merges, cores | 1.4 to 1.9 | 1.0 |

In the next run a node had 3,103 MB live, 83 in holes, 340 free and 84 of metadata. `trefoil_heap_bytes` reports these. About 1 GB of what is live is in no share.
A heap profile during a load put a series' dictionary entry, seat and last time at about 105 bytes, or 250 MB, and the log at 140 MB. The rest is not traced.
With 117 bytes of buffered rows, a series has about 220 live. The earlier figure of 680 was of resident memory, and that measurement was not repeated.

## What it costs

jemalloc took 2.0 of 28 cores, with 0.37 of them in `madvise`, and page faults took 0.7. mimalloc's `alloc` alone had taken 0.6. So the gain is one of memory, and the allocator is now a bottleneck.
Threads now keep more small blocks, and free space of 8 MiB is no longer unmapped at once. Neither was timed. We took the second for the cause of the purges, but it was a seventh of them: the rest is the decay of 10 s.
