# A write could succeed after a recovery had given up some of its rows

**How it showed.** By reading, while tracing seed 204640 of the simulation of recoveries. That seed was
[the check's own error](bug-restore-loses-rows-that-copies-hold.md): its statement was acknowledged before the recovery. But nothing kept
such a statement from being acknowledged after it. The guarantees say that one which a recovery overtakes gets `40003` if it had saved rows.

**The cause.** A statement is one write for each partition, and succeeds once all are confirmed. One partition confirms, and then two of
its nodes are lost. Another keeps the statement waiting, which it may for five seconds, and `trefoil recover --lost` takes only three. The recovery gives
up the first partition's rows and revives the second, which confirms. The client is then told, after the recovery, that rows are saved which are gone.

**The fix.** The writer notes the catalog's last recovery as each write is confirmed. If there is a later one when the statement ends, its outcome
is unknown. A statement whose writes were all confirmed after the recovery still succeeds.

**The test.** `a_statement_does_not_succeed_after_a_recovery_that_may_have_given_up_some_of_its_rows`, which fails with the fix switched off. It has a
stand-in for the leaders. The case was not reproduced with real nodes, and no seed has shown it.

**What it cost.** Such a statement gets `40003` even if the recovery kept all its rows. The node goes by its own copy of the catalog, which a
recovery brings up to date on the nodes that it reaches before it forces any group. An acknowledgement that has already left the node cannot be called back.
