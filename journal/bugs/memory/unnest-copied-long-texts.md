# `unnest` over a view copied long texts

**Found by** an independent test of values.

**How it showed.** It took ten times as long as in 0.2.0, or got `53200`.

**Cause.** A view has no key, so its rows were ordered by the columns in use, which were copied for each element.

**Fix.** A text counts by its first 32 characters and its hash.

**Test.** `test_unnest_over_a_view_copies_no_long_text` in `tests/queries/test_answer_forms.py`.
