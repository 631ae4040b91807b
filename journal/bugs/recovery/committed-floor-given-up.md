# A member gave up a floor that it knew to be committed

**Found by** an independent test of the replicated core.

**How it showed.** Two members both said that they were catching up to entry 10. Seconds later they had a leader, and 5,000 saved rows counted as 0.

**Cause.** A mark bounds every wait, and after 1.8 s `Doubt::tick` lowered any floor.

**Fix.** A doubt remembers the last entry that any report has shown to be committed, and no floor falls below that. The price is that such a group waits for the holder, or for `recover --lost`.

**Test.** `a_mark_gives_up_a_floor_only_if_that_is_not_known_to_be_committed` in `crates/log/src/doubt.rs`.
