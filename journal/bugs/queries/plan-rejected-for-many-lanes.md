# DataFusion rejected its own plan for several lanes

**How it showed.** In an independent review, the differential test's seed 946683726 failed with `42000` and a whole
plan as its message. It had an aggregate over a correlated `FULL JOIN`, in stages.

**Cause.** DataFusion's last check finds that an aggregate's input is not spread by its keys, although its own earlier
rule had left out the shuffle. Why the two disagree was not traced.

**Fix.** A query whose plan for several lanes is rejected is planned for one lane, on one node.

**Test.** `a_plan_that_is_rejected_for_many_lanes_is_made_for_one` in `tests/queries/test_optimiser.py`.

**Cost.** Such a query runs on one thread.

**Review of the fix.** An independent review tried three variants, which were right.
