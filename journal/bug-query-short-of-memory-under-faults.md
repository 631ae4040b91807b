# A query got 53200 under faults

Found by the check of a record of clients' requests. In two runs of three, one Flight SQL read failed with `53200`, on three nodes of 1 GiB.

**Not traced, and not fixed.** It may come from [a worker's own check of its memory](bug-worker-outran-its-watchdog.md), which was new in those runs.

**Test.** None.
