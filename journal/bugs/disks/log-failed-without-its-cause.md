# A node on an old disk could exit, where it should start afresh

**How it showed.** In an independent check, a founder on its early disk logged "the disk has gone back in time", and then ended with
"the log has stopped". It mended itself once it was started again, and nothing was lost.

**The cause.** The log's driver dropped its unanswered requests before it reported why it had failed. A request that was dropped in between
found no cause, and gave `Unavailable`. A node starts afresh only after `StaleDisk`.

**The fix.** The queue, and the rest of the last round, are kept until the failure is reported and the groups are stopped.

**The test.** `a_request_that_meets_the_logs_failure_is_told_its_cause` in `crates/log/tests/real/disks.rs`, which gets "the log has stopped" without the fix.

**The cost.** None.

**Review.** An independent review read the change, and the other ways in which a failure reaches a caller: a group's own requests, its reads and its status. Each gives the cause.
The only variant that it ran is a log that fails with `Restart` in a purge, after which the node starts over and does not exit. It found nothing.
