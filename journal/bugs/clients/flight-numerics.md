# Flight SQL rounded exact numerics

**Found by** a review of the known issues.

**How it showed.** It answered 9007199254740992 for a stored 9007199254740993.

**Cause.** Every numeric was sent as a double.

**Fix.** A column that is declared with over 15 digits goes as decimals. Another value that a double would change is refused, unless it comes of a quotient, a mean or the like. Text for all would be exact, but would turn `n * 0.1` into strings in every data frame.

**Test.** `test_flight_changes_no_exact_numeric` in tests/queries/test_answer_forms.py.
