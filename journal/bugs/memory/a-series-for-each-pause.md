# A table without a key took a series after each pause

**Found by** an independent test of tables, by reading.

**How it showed.** One write a minute made a series a minute, until `53200`.

**Cause.** A writer's name ended with a pause of 10 s, so that a machine resumed from an image would repeat no key.

**Fix.** After a pause, a name's times follow a slow clock that goes by the stamps, and it lasts for eight hours. Comparing the stamps with the machine's own clock would have been shorter, but some hypervisors move that on.
At first the clock had one speed, so a write of over 5,000 rows still took a new name. A name's speed now follows the size of the last writes, up to 500,000 rows.

**Test.** Those of [`keyless.rs`](../../../crates/session/src/write/keyless.rs).
