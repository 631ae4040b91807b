# An array of arrays arrived as a text

**Found by** an independent test of an analyst's queries.

**How it showed.** `array_agg` of a `real[]` gave the text `[[1.5, 2.0], ...]`.

**Cause.** Only expressions checked that arrays have one dimension, and an aggregate's result can reach the client without passing through one.

**Fix.** `array_agg` and `ARRAY(SELECT ...)` refuse an array with `0A000`.

**Test.** `test_an_array_of_arrays_is_refused`.
