# A write read a value otherwise than a query

**How it showed.** A row that was inserted at `00:00:00.0000005` was not found by that literal. The offset `+100` was ten hours in an `INSERT` and one in a parameter, and `01-02-03` was in the year 1 or in 2003, so sending a row twice made two. `1.234567890123456789e18` went into a `bigint` as ...768, and as a condition it matched its neighbours. Flight SQL saved zero bytes, which `COPY` could not load again.

**Cause.** Writes had their own readers of times, integers and booleans, and `Bind` had its own of arrays. Nanoseconds were rounded in three ways. A number with an exponent went by way of a double.

**Fix.** All of them now call the readers of `trefoil_scalar`. The quick path for ISO times has moved there, takes only the plainest form, and is tested against the general reader. `micros_of_nanos` rounds a half as the same time written out is rounded. A whole number is read from its digits. In a query, a decimal literal stays an exact `numeric` if its double would compare otherwise with a `bigint`. Arrow's texts are checked for zero bytes.

**Tests.** In `tests/writes/test_values.py`: `test_a_value_is_saved_and_found_again_by_every_way_in`, `test_a_bigint_is_saved_and_found_exactly_however_it_is_written` and `test_no_way_in_saves_a_zero_byte`. In Rust: `the_quick_reader_agrees_with_the_general_one` and `a_whole_number_is_read_exactly_however_it_is_written`.

**Cost.** Times in rarer forms, such as a date alone, take the slower reader. Ingest reads each text once more. Literals from 2^53 to 2^63 that have a point or an exponent are now `numeric`s. `007` is saved in a text column as `7`, as in PostgreSQL, and `1e3` is refused there.

**Review.** An independent review compared a `bigint` with decimal literals near 2^53 and near small whole numbers, in turn in queries of one shape, so that they met cached plans. All gave PostgreSQL's answers.
