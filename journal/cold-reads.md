# Measuring what the layouts are worth

## The problem

Nearly all of a 100 TB table is in no cache, and the benchmark measured only warm panels. Its `routing` scenario counted blocks, whose
costs differed tenfold. So nothing said what a layout saves where it matters.

## Who counts

| option | what speaks against it |
| --- | --- |
| The server counts its own reads | Older versions do not, and a read that the count forgets is a gain that nobody made. |
| The pages that are in the page cache afterwards | Read-ahead adds pages that depend on the disk's settings, and a page that is read ten times counts once. |
| `/proc/PID/io` | It has no offsets, so it cannot tell requests apart, and it counts the reads of pipes and event counters. |
| **strace, attached for the one query** | It needs the right to trace, and would miss mapped files, which the store does not use. |

CPU time is taken in a round of its own, without strace. A restart empties the server's caches. No two layouts share a file, so one restart
serves a query on all three. The routed query needs its own, since the router may read from all of them to choose.

That was the first finding. On 6e7019f only 17% of routed queries came within 10% of the cheapest layout, and on small tables the routed
query cost twice its own layout's reads, because estimating read the lists of blocks of all three.

The answers are not checked against the generator here. They are held against one another: thirteen runs of each query, on three layouts with
shortcuts on and off, must give the same bits, on a table whose every row the benchmark has just checked.

[earlier-figures.md](earlier-figures.md#what-three-layouts-are-worth) has the figures.
