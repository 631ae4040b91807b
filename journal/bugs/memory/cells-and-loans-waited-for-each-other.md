# Cells and loans waited for each other

An independent test of the [accounts of memory](../../accounts-of-memory.md) found it. Those had brought it, and no release had it.

**How it showed.** Sixteen rankings of dormant days, each of half a second, stood still for 35 s. Twelve then got `53200`.

**The cause.** A share waited for room for cells while it held the loan for its series. The requests that had that room waited for a loan for their next share.

**The fix.** A share gives its loan back before it waits, and borrows again afterwards. A share that was priced first now borrows too, since its series may have left the cache meanwhile.

**The test.** `test_rankings_of_old_windows_hold_no_loan_while_they_wait_for_cells`.

That test failed once in twenty runs on busy cores, for another cause: the aggregate above the replicas got `53200`, since other queries held the share `queries`. That step is in no account, and is a known issue.
The test, and that of a burst of aggregates, now try again after that one refusal. The deadlock's own `53200` still fails them.
