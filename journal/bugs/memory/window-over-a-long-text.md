# A window over one long text took any amount of a node's memory

**Found by** an independent test of load and size.

**How it showed.** `max(note) OVER ()`, over 15,000 short notes and one of 300 kB, took the asked node past 3 GiB. With `PARTITION BY` and `ORDER BY`, it did that to the replicas' nodes.

**Cause.** A window was priced by its arguments. But one value can be the result of every frame, and was copied for each.

**Fix.** Long states and results are charged as they are made. A cached plan then leaves the query to a worker, and a replica reserves them from the queries' memory, or fails with `53200`.

**Test.** `test_one_long_text_as_the_result_of_every_frame_stays_within_the_node`.
