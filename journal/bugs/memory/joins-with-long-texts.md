# A large join with long texts ran out of memory, or took minutes

**Found by** an independent test of queries.

**How it showed.** `53200` for a join of 77 MB of text with 64 MiB of memory.

**Cause.** A share of a batch kept the texts of all its rows, so dividing it gained nothing. And each share ran both sides again, which multiplied in a join of joins.

**Fix.** A share copies its own texts. That alone left a join of three sides at 94 s. Dividing the sides into files made it 4 s, for as much disk as they take.

**Test.** `tests/memory/test_large_joins.py`, and `test_a_join_that_carries_long_texts_is_divided_until_it_fits`.
