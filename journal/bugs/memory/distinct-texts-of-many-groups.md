# One `count(DISTINCT text)` of many groups took a node past its memory

**Found by** an independent test of clients' queries, and traced with `perf`.

**How it showed.** Over 400,000 groups, a node of 1 GiB passed 2 GiB. Over 4.8 million rows it reached 7 GB.

**Cause.** A cached plan runs on the node, and gives each group one of DataFusion's sets of texts. That begins with a hash table of 512 entries, which its `size` leaves out. So measuring the states after every few thousand rows, which was tried first, saw nothing.

**Fix.** The step allows 32 KiB for each such group before it makes any, and leaves a query with more to a worker, whose memory has a ceiling.

**Open.** The worker has the same sets, so it can refuse such a query with `53200`.

**Test.** `test_a_count_of_distinct_texts_in_many_groups_stays_within_the_query_memory`.
