# One monotonic clock that jumps ahead restarts its peers

**Found by** an independent check of the promises. It is still open.

**How it shows.** A node starts again with its monotonic clock 3 s ahead. Its peers start over without their marks, which ends all snapshots. No row is lost.

**Cause.** A peer's clock that has gained looks just like one's own that has lost, as after being resumed from a snapshot.

**What was considered.** None of these was built.

- Two peers whose clocks agree could outvote the third. But so could two machines that were resumed together, and they would then answer without saved writes.
- The node could notice that its monotonic clock has gained on its wall clock, and have peers forget their sightings of it. But a wall clock that is set back looks the same, and would hide a resumed peer. And a kernel's clock source that jumps moves both clocks.
- Both signs could be asked for at once. But suppose that the two peers were resumed together, and the third set its wall clock by one of theirs. Every clock then reads just as it does after the jump, so no rule can tell the two apart.

Each trades a restart for a wrong answer.

**Test.** `test_a_monotonic_clock_that_jumps_ahead_restarts_no_other_node` is expected to fail.
