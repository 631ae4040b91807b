# Numbers in JSON were saved as other numbers

**How it showed.** One in nine doubles that were sent as parameters to `POST /sql` was saved one bit off.

**Cause.** The number was parsed into a double by a reader that is not correctly rounded, and then written out again as the parameter's text.

**Fix.** The parameter is the number's own text, as it stands in the request. That also keeps every digit of a `numeric`.

**Tests.** `test_doubles_in_json_keep_every_bit` in `tests/writes/test_values.py`.

**Cost.** Nothing.

**Review.** An independent review sent `-0`, the least subnormal double, integers beyond 2^53, and `real`s that would go wrong if they were rounded twice. All were saved exactly, and numbers that do not fit were refused.
A number with an exponent, such as `1e3`, is refused for an integer column, as its text would be.
