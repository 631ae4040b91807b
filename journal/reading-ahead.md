# Reading ahead of a scan

## The problem

Every read was a blocking `pread` on a scan's thread. With 1 ms for each uncached read, one series in 288 segments took 325 to 470 ms alone, and 1.4 to 1.9 s among twelve users, while the cores idled.

## Options

| option | why not |
| --- | --- |
| make the store's reading asynchronous throughout | Every cached read, which is nearly all of a dashboard's, would pay for it, and the store would need a runtime. |
| `posix_fadvise`, or `preadv2` without waiting | The kernel starts the read, but says nothing when it ends, so a thread still blocks. Neither suits an object store. |
| ask `mincore` before each read | Three system calls for each cached read. |
| more scan threads | They would take the panels' cores once the data is cached. |
| **time each read; once they are slow, have other threads fetch the ranges that the scan names** | |

The store only names ranges, merged where they are near. Fetching one leaves it in the page cache, and the scan then reads it as ever, which costs one more copy. For an object store a fetch would leave a local copy instead.

Planning reads lists of blocks, and which ones shows only by planning. Prefetching all in the window would read thousands for a query that rollups answer. So the plan is made without reading, noting what it misses, and made again if it missed any.

A price has the mean measured wait for each 32 requests, and not for each. Otherwise a cheap cold panel would be shed as a dear one.

## Figures

One series in 288 segments, 576 reads, with 1 ms added to each uncached `pread64`, on three nodes of two threads on a crowded host. Fetches go through that call too. The first column is from 9b22ba1 on another day.

| ms | before | summaries and blocks fetched | and the blocks that summaries lead to |
| --- | --- | --- | --- |
| alone | 325 to 470 | 233 | 75 |
| median of twelve users | 1,400 to 1,900 | 347 | 72 |
| the same, cached | 17 | 29 | 31 |
| p99 of small panels beside them | 47 | 15 | 20 |

The floor is 18 rounds of 1 ms and the 30 ms of CPU.

**The wrong guess** was that a plan names all its reads. With a condition on the value, each summary leads to a block, which was read at once. Those blocks now queue behind what has been fetched, and are fetched together.

## Not done

Still read on the scan's thread: dictionaries, the rows behind a doubtful extreme, searches by value, and the first slow read, by which it finds out. One batch is fetched and then worked on, without overlap.
No real disk's bandwidth was measured. Merges and audits read as before.

## Series at midnight

Sharing a dictionary between a shard's windows would not end the refusals, since the next window's replicas are mostly on other nodes. Instead the outgoing window's series stop counting, and are made dormant when the
room is needed. At first all earlier windows did, and a backfill of many days was then never held back, which two tests caught. With 3.1 million series on nodes of 1 GiB, 14 of 26 sites had been refused for up to 63 s, and now none is.
