# A restore that may have finished could end as refused

**How it showed.** An independent review found it by reading. If the answer to a restore's last step was lost, and the catalog then had no
majority for two minutes, the statement failed with `57P03`, which says that nothing was done. Its tables and users could be there.

**The cause.** A step is tried again, and only the last attempt's error was reported.

**The fix.** Once an attempt has had an unknown outcome, no later error that may pass replaces it. The statement ends with `40003`.

**The test.** `a_step_that_may_have_been_taken_does_not_end_as_refused`.

**The cost.** None.
