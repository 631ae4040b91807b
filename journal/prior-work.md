# What C-Store and heterogeneous replicas teach

Our early notes knew two papers only second-hand, and the design leans on both: C-Store (Stonebraker et al.,
VLDB 2005) and the heterogeneous replicas of Qiao et al. (arXiv 1810.01037; DASFAA 2020). This is what we
could read of them, and what followed. Nothing here was measured by us.

## What we read, and what we could not

We had stored copies of public pages and repositories, not the publishers' PDFs.

| source | read | not read |
| --- | --- | --- |
| C-Store | Sections 1, 2 and 5 to 8 in full, in a machine transcription of the PDF. Section 9 (but for its first lines), 10 and 11 in a Chinese translation, whose headline figures a second reader's notes confirm. | Sections 3 and 4 (encodings, write store), known only from a reader's summary. The figures. |
| Qiao et al., 2018 | The abstract, and about the first paragraph and a half of the introduction. | **Everything else: the cost model, the search for layouts, the write path, recovery and all experiments.** Searches for these returned only the abstract again. |
| Qiao et al., 2020 | The abstract. | The paper. |
| Vertica (Lamb et al., 2012) | One passage, quoted in a reader's notes. | The paper. |
| Replex (Tai et al., ATC 2016) | The abstract, and the openings of two reviews. Our early notes had missed it. | The paper. |

## C-Store

### It proposed our idea, and did not measure it

Copies in different orders that double as fault tolerance are in its introduction. But its measurements are of
one machine, reading only. The write store and the tuple mover were not yet integrated, the optimiser and the
allocator of segments to nodes are described as plans, and fast repair as work in progress. Its famous ratios
(164 times a row store, 21 times another column store, on seven queries) also owe something to two
projections that are precomputed joins; when the rivals got the same views, the ratios were 6.4 and 16.5.
So the paper is no evidence about writes, lag or rebuilds, which are our three hard parts.

### Epochs against stamps

| | C-Store | Trefoil |
| --- | --- | --- |
| unit of time | an epoch, expected to last many seconds | a stamp for each write |
| who issues it | one designated site; section 6 does not say what happens if it fails | the catalog's Raft leader |
| newest readable snapshot | the high water mark: the last epoch that *every* site has reported complete | any issued stamp, once the partitions that the query needs are fenced |
| one slow site | holds the mark back for all readers | delays only queries on partitions that it leads, until an election |
| read your writes | not for snapshot readers, until the epoch closes | always |
| oldest readable snapshot | the low water mark | the horizon |
| an update | an insert, and a deletion epoch in a sparse vector | a new row, and a mark on the old one with the replacing stamp |

The visibility rule is the same in both. The difference is who pays for a consistent cut: C-Store's readers
pay in freshness and send no messages, and ours pay round trips for a stamp and fences. Our user wants rows
visible at once, so we keep ours. `trefoil.max_staleness` is in effect C-Store's bargain, as an option.

### The tuple mover

It moves only rows at or below the low water mark, so the read store needs no insertion times at all. The price
is that everything newer stays in the write store, uncompressed and meant to be in memory. We cannot pay that:
ten minutes of history at 4.8M rows a second is 2.9 billion rows, three times over. Our segments must hold rows
above the horizon, and therefore stamps. What carries over is the end state: **below the horizon, a row's stamp
tells no reader anything and should take no space.**

Each merge-out also rewrites a whole read-store segment, because segments are ranges of the sort key and new rows
land all over them. Ours are bounded in time, so old ones are left alone.

### Recovery from other orders

Section 6.3 has three cases: replay queued updates; rebuild everything from other projections; or refill only the
write store, by asking others for rows newer than the last move. Two lessons:

- Each projection is partitioned by *its own* sort key, so the rows of one lost segment may be anywhere in the
  others. Replex does the same, and says that harder recovery is its price. We partition all three replicas alike
  and sort only within a partition, so a rebuild involves two peers and one log. Our price is that a query for
  one sensor visits every shard.
- The cheap third case fails when the peer's mover has run further than ours did: the rows wanted have lost their
  epochs, and the paper adds a log of moves to find them. Replicas that flush at different points are our normal
  state. We never ask a peer "what came after this?": a follower replays the Raft log, or takes one peer's whole
  checkpoint together with its log position. Any later copy from two peers at once must first pin both at one index.

C-Store commits without a prepare phase and without a redo log, and relies on other sites to restore what a crashed
one forgot. We found nothing there on all sites losing power together. Our first promise covers that, hence fsync
on a majority.

## Qiao et al.

The abstracts confirm the outline: replicas that are logically equal and laid out differently, built into
Cassandra, with reads up to about a hundred times faster on TPC-H data. The 2020 abstract also claims no extra
disk, no slower writes, and that availability and load balance are kept. We saw no figure behind those claims, so
we borrow none of them. In a compressed column store the first two are doubtful: our early measurements of
ClickHouse on our three orders gave 1.00 to 2.42 bytes a row, and 1.7 to 5.4M rows per CPU-second.

## Our early notes, checked

| they said | now |
| --- | --- |
| C-Store's overlapping projections double as K-safety; a write store drains into a read store; queries read a closed epoch | Confirmed, as a design. It was not evaluated. |
| C-Store's rows carry insert and delete epochs | **Corrected.** Only write-store rows have an insert epoch. Delete epochs are in a separate sparse vector. |
| Vertica dropped join indexes for whole-row projections (recalled) | Confirmed by the quoted passage. C-Store itself already warns of their cost under updates. |
| Qiao: up to two orders of magnitude, at no extra disk | Confirmed as what the abstracts claim. |
| Qiao: cost is the rows under the equality prefix and first range; layouts are found by annealing (recalled) | **Still unconfirmed.** Do not cite it as read. |

## What it changes here

The architecture stands. Four things follow:

1. The router's cost cannot be credited to a model that we have not read, and does not need it. It counts blocks
   in each replica's own index, which also covers late rows and segments still in a peer's order. A formula over
   key prefixes would cover neither.
2. Stamps below the horizon should cost no disk, and the bytes-a-row target should be measured on data old enough
   to show it.
3. The cost of writing three orders, and of running without one, has to be measured here. We have no one's figure.
4. C-Store credits much of its speed to operators that work on encoded data. For us that means resolving filters and
   groups once for each series, and not once for each row.
