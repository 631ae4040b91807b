# A stage that was too deep to send failed its query

**How it showed.** Two of 12,800 queries of the differential test failed in stages with `42000`, "Error decoding expr as
protobuf". Neither was wrong.

**Cause.** A node decodes at most a hundred levels of a message, which is under fifty operators. A query whose stage
fails is run again on one node, but not once it has given a row, and another part of the plan can give one first.

**Fix.** A plan with a stage of over forty operators, one above another, is not run in stages (`stages/mod.rs`).

**Test.** `test_a_stage_that_is_too_deep_to_send_runs_on_one_node` in `tests/queries/test_optimiser.py`.

**Cost.** Such a query runs on one node.

**Limits.** Deep expressions low in a deep stage can still pass the limit. Only running the query again covers those.

**Review.** An independent review only read the change. The depth is counted without recursion, and anew below each boundary between stages. It found nothing.
