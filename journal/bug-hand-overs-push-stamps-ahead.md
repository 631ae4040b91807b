# Quick hand-overs push stamps ahead of the clock

**How it showed.** In a check of the promises, on four nodes that were drained in turn on a badly overloaded host, the catalog's lead changed hands 33 times in 2.1 s. Stamps got 2.2 s ahead of
elapsed time, where 2 s are allowed after an election, and fell back within 4 s. Nothing was lost, and no answer was wrong.

**The cause.** A new leader starts above the last ceiling, and gives itself 0.1 s of room beyond it. If terms are shorter than that, the rooms add up. Why the lead went back and forth was not traced.
A leader whose disk has stalled hands over at once, and all the disks were stalling.

**Still open.** No fix was tried. Less room would make a new leader renew its ceiling more often, with an fsync each time, just when clients are waiting.
`stamps_stay_within_two_seconds_of_the_clock_however_often_the_leader_changes` is expected to fail.
