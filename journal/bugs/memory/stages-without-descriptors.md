# A query that found no descriptors for its stages failed as if a disk had

**How it showed.** While a node was out of file descriptors, queries that run in stages failed with `58030`. Others got `53000`, which tells
a client to try again.

**The cause.** The errors of making a worker's connections were passed on as they came, and so counted as errors of I/O.

**The fix.** They are now `53000`, like a worker that cannot be started.

**The test.** `test_a_query_that_finds_no_descriptors_for_its_stages_may_be_tried_again`, in `tests/disks/test_failing_calls.py`.

**The cost.** None.

**Review.** An independent review ran 367 queries in stages while it lowered the limit on descriptors of the asking node, of the other nodes or of their workers, to nothing or to about what was in use.
Each gave the right answer or `53000`.
