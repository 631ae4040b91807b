# An update gave an aggregate two rows for one group

**Found by** an independent test of changing definitions.

**How it showed.** `UPDATE stats SET turbine = 'T2'` succeeded where `turbine` was no tag of the raw table.

**Cause.** Such a key is stored as a value beside a hidden tag, and only a change of a tag counted as one of the key.

**Fix.** Any key counts, so the statement gets `0A000`.

**Test.** `test_a_key_that_is_no_tag_cannot_be_updated`.
