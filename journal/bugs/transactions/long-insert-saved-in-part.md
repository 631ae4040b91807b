# A long INSERT ... SELECT was saved in part, or in part twice

An independent test of the tables found the first. The second showed while a table was being filled to try another fix: 20 million rows were counted as 24 million.

**Cause.** An answer that is too long for one write is checked, and then computed again and saved in batches. The check did not compare keys. And the batch that passed four million rows was saved during the check, so a table without a key got those rows twice.

**Fix.** The check saves nothing. It remembers four million keys at a time, or more on a large node, and runs the query again for each further share. It looks up all among the stored ones. Another test found that it passed over policies, so it now checks those too, and the right to overwrite.

**Cost.** One more run of the query for each such share, in an ordinary table.

**Still open.** A fault, or a limit that only saving meets, leaves the first batches. No check can foresee those. It would need rows on replicas that nobody sees yet, which was not tried.

**Test.** `test_an_insert_with_a_key_twice_after_four_million_rows_saves_nothing`, `test_a_long_insert_whose_last_row_is_forbidden_saves_nothing`, `test_an_insert_of_over_a_gibibyte_with_a_key_twice_saves_nothing` and `test_an_insert_of_over_four_million_rows_saves_each_once`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
