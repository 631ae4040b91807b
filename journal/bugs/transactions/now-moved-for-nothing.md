# now() moved in a transaction although no reading collided

Found by an independent test of the clients.

**How it showed.** After an `INSERT ... SELECT` of 250,000 rows with `now()` in a value column, and a second load, `DELETE ... WHERE loaded < now()` removed the first load.

**Cause.** A statement counted as dated by the clock if its text had the word. A table with too many keys to remember counted as having had one twice. So did a key that was deleted or rolled back since.

**Fix.** The plan says whether a key's column comes of the clock. A remembered key only makes a suspect, as does any key once there are too many, and suspects are looked up.

**Test.** `test_it_moves_for_nothing_but_a_reading_that_would_be_replaced`.

**Cost.** In a transaction, an `INSERT ... SELECT` that may read the clock is described before it runs.
