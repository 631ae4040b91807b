# unnest in a select list lost the order of its array

**Found by** an independent test of analysts' queries.

**How it showed.** `array_agg` over `SELECT unnest(kw) FROM curves` gave the elements sorted by value.

**Cause.** An element's position was kept only if the rows had an order already.

**Fix.** They get one: by their tables' keys, or else by the columns in use, with a hash for an array, which would be copied for each element. Numbering the rows would have kept filters from the scan. Such a query is now sorted before it answers.

**Test.** `test_arrays_and_their_elements_are_as_in_postgres` in tests/queries/test_answer_forms.py.
