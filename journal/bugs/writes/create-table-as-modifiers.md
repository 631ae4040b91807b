# CREATE TABLE AS dropped lengths and scales

**Found by** a review of the known issues.

**How it showed.** A copy of a `numeric(6, 2)` stored later values unrounded.

**Cause.** Arrow's types have no modifiers.

**Fix.** `provenance` traces each column of a described query to a stored column or a cast. A cast such as `price::numeric` left no trace in the plan at first, and so kept the scale. It now leaves one.

**Test.** `test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns` in tests/queries/test_answer_forms.py.
