# A recovery emptied the trash

**How it showed.** A table that was dropped seconds before the copies were made was purged at once, when they were restored two
days later.

**Cause.** A recovery moves the stamps ahead, and the trash counted that as running time.

**Fix.** Each table's trash notes the stamps that were leapt over, and adds them to its deadlines.

**Tests.** `recoveries_use_up_none_of_the_time_in_the_trash`, and
`test_a_restore_with_wrong_clocks_refuses_earlier_snapshots_and_keeps_the_trash`.

**Cost.** Nothing.

**Review.** An independent review read the fix and ran its tests. The one on real processes failed on a host whose disk was nearly full, where the
trash is rightly given up for room. It and the simulation now set `keep_free` to zero.
