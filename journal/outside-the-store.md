# The CPU time outside the store, and why it was not halved

## The problem

Of the whole fleet's 16.2 cores (f24d2f5e, one host, 20 minutes of history), query threads took 2.2. Over all threads, copying took 1.0, the allocator 0.9, waking 0.6, sending 0.6 and page faults 0.3. The aim was to halve these.
**One change gained about 0.1 ms a panel** ([the scan's thread sends its reply](stamps-in-one-trip.md)), or 0.1 cores by arithmetic. This entry says where the rest is.

| cores | what | what could be saved |
| ---: | --- | --- |
| 0.45 | asking replicas, decoding and merging their totals | Its largest part is the system call, at 0.06. |
| 0.32 | serving their requests | The wake-ups that are now gone. |
| 0.28 | going to sleep, and reading sockets | A panel now wakes query threads 9 times, and has about 8 messages for them. |
| 0.21 | routing | |
| 0.20 | planning the 6% of panels that are new, at 3 ms each | A fifth of it binds a prepared statement once more, for its types. |
| 0.10 | working out `now() - interval` in a template's filter | |
| 0.09 | reading the thread's clock at each end of a turn | Half, if one turn's end were the next one's start. |
| 0.30 | page faults | Nothing. All are first touches of huge pages while the caches fill, and no sample is in `madvise`. |
| 0.94 | the allocator | No caller has over 0.03. See below. |
| 0.75 | `memmove` | 0.19 is in `Sweep::read_block`, and no other caller has over 0.05. |

The program's code is in huge pages, as intended: 160 MiB in each node.

## The allocator's settings

Three nodes had 4,000 turbines in 8 shards and 150 varied panels a second, side by side with an unchanged cluster. jemalloc takes other options from `_RJEM_MALLOC_CONF`.

| options | its share of the samples | |
| --- | --- | --- |
| ours | 4.9%, 4.8% | |
| up to four times the blocks in each thread's cache, an eighth of the collections, and `disable_large_size_classes:false` | 4.5% | A node had 60 MB more live. Not kept. |
| `disable_large_size_classes:false` with `experimental_pac_sec_nshards:1`, a cache of extents | | **It corrupted replicas within a minute.** |

**Never turn on `experimental_pac_sec`.** Segments passed their checksums and did not decode, and replicas differed. By reading jemalloc 5.4's source, that cache keeps an extent's mark of being zeroed, and `calloc` then does not clear it.
The nodes' own checks reported the damage.

jemalloc also caps `tcache_max` at eight pages, so our 256 KiB is 32 on x86-64. Larger blocks and new slabs are 1.1 to 1.4% of all samples.

## A small commit

`BEGIN`, an `UPDATE` in each of two tables and `COMMIT`, 54 times a second on six nodes, took 27 ms of CPU on two cores of a busy host, in **241 switches of threads**. It had taken 19 ms on a quiet one. Nothing here made it cheaper.

| threads | ms | switches | |
| --- | ---: | ---: | --- |
| query | 6.7 | 52 | The statements themselves are about half. |
| control | 6.5 | 66 | Witnesses, the catalog's voters, and nodes that follow it. |
| writes | 5.8 | 50 | |
| the log's writer | 5.0 | 56 | |
| apply | 2.6 | 11 | |

At ten commits a second, `strace` counted for each about 9 stamps, 18 syncs, 55 packets of the log and 6 calls that follow the catalog. A commit is five entries: two that stage, the catalog's on five voters, and two that publish.
So only fewer steps would help. These are estimates, and none was built:

- An `UPDATE` takes a write's stamp to find its table, and then a second to read at the first, since only a reader's stamp brings the watermarks. One reader's stamp would do: 5%, and two round trips.
- Nodes could follow changes that only commit rows less promptly: 4%.
- A small transaction's rows could travel in the catalog's entry, with no staging. That saves two entries and two stamps, and needs a new format.
