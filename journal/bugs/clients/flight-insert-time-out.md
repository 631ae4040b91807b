# A prepared INSERT by Flight SQL outlasted its time-out

**Found by** an independent test of the clients.

**How it showed.** With no majority, the call went on waiting past `statement_timeout`.

**Cause.** The last batch was saved after the supervised part had ended.

**Fix.** It is saved under the same deadline.

**Test.** `test_a_prepared_insert_by_flight_ends_at_its_time_out` in tests/writes/test_conversions.py.
