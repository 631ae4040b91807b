# Snapshots' numbers can fall in a restore from copies

**Found by** the node simulation. It is still open.

**How it shows.** Disks are copied, some power cuts follow, and the copies are restored. `trefoil_snapshot()` then gives a lower number than before. No pin gets a wrong answer.

**Cause.** Each power cut makes the numbers leap at random, and a copy cannot know how far.

**Why it stays.** Only the clock can tell a copy how late it is, so the number would have to begin with the time of its leap. To the second and for a century, that takes 32 bits. The quarter of an hour of stamps that can be pinned takes 30. Keeping apart two restores whose clocks agree, or are wrong, takes 20 random ones. That is 82, and a `bigint` has 63. The random bits are what prevents wrong answers, so order gives way.

**Test.** `ids_rise_through_a_restore_of_a_copy_from_before_power_cuts` is expected to fail, with fixed draws. It replaces a test on real processes, which took a restore for one leap. A restore's restart can add another, so that test now and then passed.
