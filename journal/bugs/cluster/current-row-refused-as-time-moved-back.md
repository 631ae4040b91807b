# A current row was refused as too old, just as a wrong time was taken back

**How it showed.** In an independent run of the fault test (`--all-faults --seed 841`, on 53d1606), the nodes were restarted with clocks that were 1,000 days fast. At the moment when the cluster's time
followed the clocks back, one write of 91,000 was refused with `22008`, as older than its table's retention. Nothing was lost.

**The cause.** Retention goes by a stamp's time, less that part of an outage which no operator has confirmed. The first was taken at the write's stamp, when the wrong time still held.
The second came from a catalog that was a moment newer, in which nothing was unconfirmed any more. Together they put retention 1,000 days ahead.
Windows expire at the stamp of the change that expires them, which is never older than its catalog, so none could have expired that way.

**The fix.** Retention goes by the earlier of the stamp's own time and that which the latest catalog believes.

**The test.** `a_stamp_from_just_before_the_time_changes_puts_retention_no_further_ahead`, which was seen to fail without the fix.

**The cost.** None.

**Review.** An independent review read the fix and the callers of `for_retention`. With a stamp older than its catalog, retention now goes by no later a time than either would give. It ran the fault test again with `--all-faults --seed 841` on d321756, once:
the same 44 faults, 128,920 writes saved, none refused with `22008`, and every promise kept. The moment is short, so one run need not have met it, and the unit test is the better evidence.
