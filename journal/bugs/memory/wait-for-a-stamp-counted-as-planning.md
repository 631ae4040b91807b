# A wait for a stamp was sometimes counted as planning

**How it showed.** On a busy host, `test_a_node_without_a_majority_still_says_what_is_wrong` failed once. The slow log said that a query had spent 5 s `planning`, when it had waited for a catalog without a majority.

**The cause.** The node sent a worker its order, and only then ended the phase `worker` by entering `planning`. A quick worker had asked for a stamp by then, and that phase was overwritten.

**The fix.** The [pool](../../../crates/query/src/worker/pool.rs) ends the wait before it sends the order.

**The test.** That one, unchanged. It fails without the fix only when the thread is preempted between the two steps, and no test makes that certain.

**The cost.** None.

**Review.** An independent review read the change, and did not try to provoke the race. The same wait is still counted as `worker`, and it now ends before the worker can know of the query.
