# `import --create` took `12,345` for a date

**Found by** trying a lead about `--thousands`.

**How it showed.** The column became a `timestamptz`.

**Cause.** It was no number without the flag, and SQL reads it as a year and its day.

**Fix.** Digits, one mark and three more digits are not guessed to be a time, so the command names the flag.

**Test.** `test_a_number_with_a_comma_is_not_taken_for_a_day_of_a_year`.
