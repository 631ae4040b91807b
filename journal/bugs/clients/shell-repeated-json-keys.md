# `trefoil sql --json` repeated a key

**Found by** an independent test of the clients.

**How it showed.** For `SELECT 1 AS a, 2 AS a`, a reader of JSON kept one value.

**Cause.** Each column's name was its key.

**Fix.** A repeat gets the first free number, as in `a_2`.

**Test.** `test_json_keeps_the_values_of_columns_of_one_name`.
