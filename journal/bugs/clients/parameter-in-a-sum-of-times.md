# A range of one parameter and an interval was refused

**How it showed.** `time >= $1 AND time < $1 + interval '1 day'` failed with `42883` unless the client declared the parameter's type.

**Cause.** Each use of a parameter was typed by itself, and an unknown plus an interval is an interval. In PostgreSQL the first use settles the type.

**Fix.** A parameter that has been used as a date or a timestamp is one in any later sum or difference.

**Tests.** `test_a_parameter_that_was_used_as_a_time_stays_one_in_a_sum` in `tests/writes/test_values.py`.

**Cost.** Nothing. Other uses are still typed by themselves, and a sum that is bound before the other use still needs a cast.

**Review of the fix.** An independent review tried 22 variants in two zones. The fix did not reach into subqueries, which are bound before the expression around them is typed. A comparison with an untyped parameter is now typed as soon as it is read (`test_a_parameter_that_is_a_time_stays_one_in_a_subquery`).
