# A long INSERT ... SELECT was saved in part, or in part twice

An independent test of the tables found the first. The second showed while a table was being filled to try another fix: 20 million rows were counted as 24 million.

**Cause.** An answer that is too long for one write is checked, and then computed again and saved in batches. The check did not compare keys. And the batch that passed four million rows was saved during the check, so a table without a key got those rows twice.

**Fix.** The check saves nothing. It remembers the first four million keys, or more on a large node, and looks up all among the stored ones.

**Still open.** A later key that comes twice, or a broken connection, leaves the first batches. That would need rows on replicas that nobody sees yet.

**Test.** `test_an_insert_of_over_a_gibibyte_with_a_key_twice_saves_nothing` and `test_an_insert_of_over_four_million_rows_saves_each_once`.
