# Parameters were converted by Arrow's casts

**How it showed.** `PREPARE purge(numeric) AS DELETE FROM power WHERE unit < $1; EXECUTE purge(2)` emptied the table, because the 2 became NaN. A `date` given for a `timestamptz` was read in UTC, and `1.5` for an `int` was 1. Through Flight SQL a time in nanoseconds was cut off, though ingest rounds it, so a `DELETE` took the neighbouring row. An unsigned 32-bit parameter was taken for an `oid`, so `k > $1` was true of -1. A `character(n)` kept its padding.

**Cause.** The session gave a parameter its type with Arrow's `cast`. That works in UTC, truncates, and copies an integer's bytes into the binary array that holds a `numeric`.

**Fix.** Parameters go through `trefoil_scalar::convert`, which runs the casts that a query does, in the connection's zone. The arguments of `EXECUTE` are converted by the planner, which still has a literal's digits, and only by the casts that PostgreSQL allows in an assignment. An argument that stands for an integer column, with no declared type, is still not rounded.

**Tests.** In `tests/writes/test_values.py`: `test_execute_converts_its_arguments_as_postgres_does`, `test_an_unsigned_parameter_is_a_number`, and `test_a_value_is_saved_and_found_again_by_every_way_in`, which is the table of types by ways in.

**Cost.** `EXECUTE` now refuses, with `42804`, arguments that PostgreSQL refuses, such as a `text` expression for an `int`.

**Review.** An independent review compared about 400 pairs of a declared parameter and a condition, and 32 `EXECUTE`s of a `DELETE`, with PostgreSQL in New York's zone. It also tried 24 of Arrow's types through Flight SQL, with lists and dictionaries among them. The casts held. It found two older bugs, which are in `bugs/clients/parameters-of-types-that-we-lack.md` and `bugs/clients/parameter-in-a-sum-of-times.md`.

**Review.** An independent review sent parameters of 39 types, as text and in binary, to 66 kinds of use, and 25 of Arrow's types by Flight SQL. It found that a binary array [lost its lower bound](binary-array-lost-its-bounds.md). The conversions held.
