# Wrong clocks, and the trash

## The problem

A stamp used to be the time that a majority of the catalog's voters had reached, and could never go down. That protects against one wrong
clock. But machines share their time source, so the usual failure is that all clocks are wrong together. On real processes under libfaketime:

- Two of three clocks jumped by 100 days for three seconds. Every window expired and its files were deleted, current rows were refused as too
  old from then on, and `status` said healthy.
- A jump of two hours made every pinned snapshot too old.
- A founder whose clock was wrong gave the cluster that time for good.
- With one node dead and one clock a day slow, the majority's time was the slow one, and `now()` stood still.

The cause is that one number did three jobs: it ordered events, measured elapsed time for the horizon, and told the time of day. The first
must never go back, the second must never jump, and the third must be able to do both.

## Options

Only the last was built. The others were rejected by reasoning.

| design | what goes wrong |
| --- | --- |
| Limit how fast stamps follow the clocks, and change nothing else. | A cluster that was off for a month takes months to catch up. A wrong time that does get in stays for ever. |
| Let stamps jump forward on an operator's word, and keep an offset only for going back. | An operator who accepts a wrong time moves the horizon and the trash's grace period by 100 days, so the mistake that most needs undoing destroys the data. |
| Refuse to serve after a long outage until an operator confirms the time. | A power cut over a weekend becomes an outage that lasts until somebody comes. |
| Tell a restart of processes from a real outage by the machine's boot id and uptime. | It says nothing after a reboot, which is when clocks are most often wrong, so the other mechanism is needed anyway. |
| **Stamps count running time, and the time of day is a stamp plus an offset in the catalog.** | `trefoil_snapshot()` no longer always equals `now()`, and the store needs the offset. |

With the offset, setting the time is an ordinary stamped change of the catalog. Nothing about the order of writes, fences or the ledger changed.
The horizon and the trash go by stamps, so no setting of the time can shorten them. [docs/clocks.md](../docs/clocks.md) has the rules, and
`Timekeeping::correction` is all of them as one pure function.

## Decisions within that

**The measurement survives elections.** Followers copy the leader's running clock from its answers to pings, which they were already sending. Taking it
from the ceilings in the log would be simpler, but a voter that replays its log cannot tell an old ceiling from a new one.

**After an outage, `now()` and retention part ways.** A real month and a clock that is a month ahead look the same. Believing the clocks is harmless
and can be undone for `now()`, and destructive for retention. So `now()` follows at once and retention waits. We considered confirming an outage by
itself after a day of running, and did not: the price of waiting is some disk, and the price of being wrong is the data.

**An outage of under five minutes goes into the stamps, not the offset.** So in a cluster with an ordinary life the two stay equal. Five minutes
is what the horizon has to spare beyond the ten that a snapshot is promised.

**Slewing needs a majority on one side.** The first idea was to slew towards the median of the known clocks. With one node dead and one clock four
minutes slow, that drags the time back by four minutes. The time now moves only if it lies outside the range that a majority of all voters vouches for.

**The store had used stamps as the present** in three places: to decide which tiles are old enough to cache, which segments have settled, and which
series may have rows in the future. No answer depends on those, but with stamps a month behind, no tile would ever be cached. The node now gives each
store the offset. This was found by reading, and `test_panels_are_cached_after_a_long_outage` guards it.

**The trash is repaired and drained like live data.** Expired windows used to be left alone for their last 15 minutes. Over a day, two disks can be
replaced, and a restored partition without a majority would make its whole table unreadable. The cost is that a rebuild copies the trash too, last.

**A window that is within its retention again comes back by itself**, in the same change that sets the time back. Otherwise writers, which never
stop, would open a second window for the same hours before an operator could restore the first.

**Restoring is stamped too.** A snapshot taken while something was in the trash must go on lacking it, so a table remembers those ranges of stamps
until the horizon passes them. A purge before the horizon makes older snapshots of that table fail, and never answer with fewer rows. Since a purged
window can be opened again, a partition's key now includes its id.

## How it was checked

Every story of `tests/cluster/test_clocks.py` fails on the server as it was before. The test of cached panels fails if the store ignores the offset.
The old server also fails the fault test under `jump-clocks`, with `StampsOutranTime`.

The simulation has a second kind of storm, in which clocks go wrong together on top of all its other faults. 1,200 seeds passed, with some 6,700 jumps and
1,600 restarts under wrong clocks. Its first version failed on every seed because of a mistake in the check: it compared a snapshot from before the windows
were opened, and a window that is opened later is rightly seen, empty, by older snapshots. To see that it can fail, six bugs were planted in turn:

| planted bug | seeds of 60 that failed |
| --- | --- |
| stamps follow the clocks forward | 43 |
| retention believes any outage | 3 |
| the time follows a jump while the cluster runs | 15 |
| old snapshots get the new offset | 57 |
| windows do not come back when the time does | 9 |
| a restored window shows in snapshots that had lacked it | 8 |

By hand, on a 700 MiB file system with two dropped tables: with 100 MiB left only the older one was purged, and when the disk was then filled to the last byte the other
was too, and writes resumed.

A suspended machine is recognised by the difference between Linux's boot-time and monotonic clocks. A test of `clock.rs` checks that rule, but no machine was really suspended.
