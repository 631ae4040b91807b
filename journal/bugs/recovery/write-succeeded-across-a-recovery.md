# A write could succeed after a recovery had given up some of its rows

**How it showed.** By reading, while tracing seed 204640 of the simulation of recoveries. That seed was
[the check's own error](../backups/restore-loses-rows-that-copies-hold.md): its statement was acknowledged before the recovery. But nothing kept
such a statement from being acknowledged after it. The guarantees say that one which a recovery overtakes gets `40003` if it had saved rows.

**The cause.** A statement is one write for each partition, and succeeds once all are confirmed. One partition confirms, and then two of
its nodes are lost. Another keeps the statement waiting, which it may for five seconds, and `trefoil recover --lost` takes only three. The recovery gives
up the first partition's rows and revives the second, which confirms. The client is then told, after the recovery, that rows are saved which are gone.

**The fix.** The writer notes the catalog's last recovery as each write is confirmed. If there is a later one when the statement ends, its outcome
is unknown. A statement whose writes were all confirmed after the recovery still succeeds.

**The test.** `a_statement_does_not_succeed_after_a_recovery_that_may_have_given_up_some_of_its_rows`, which fails with the fix switched off. It has a
stand-in for the leaders. No seed has shown the case, and only the review below has with real nodes.

**What it cost.** Such a statement gets `40003` even if the recovery kept all its rows. The node goes by its own copy of the catalog, which a
recovery brings up to date on the nodes that it reaches before it forces any group. An acknowledgement that has already left the node cannot be called back.

**Review.** An independent review reproduced the bug on seven real nodes. One partition had lost its majority, and another had one replica paused. An `INSERT` wrote to both, the second partition's other two nodes were killed, and
`trefoil recover --lost` ran at once. Without the fix the statement succeeded in three runs of three, and in two of them one of its rows was gone. With the fix it got `40003` in all three.
The 80 tests of recoveries, their losses and rehearsals passed, in one run. By reading, a statement gets the new error only if its node learns of a recovery while it is under way. That can include one whose table the recovery did not touch.

`DELETE` was only read. It has no such check, but a leader refuses a deletion that it stamps after a recovery if the rows were counted before, so the same steps give `40003` already. One that is stamped before
the recovery and confirmed only after it, as on a disk that stalls for seconds, could still let the statement succeed although another partition's deletion was given up. That was not reproduced, has no test, and no fix was tried.
