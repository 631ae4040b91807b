# A `timestamptz` parameter was cast in UTC

**How it showed.** In New York, `$1::date` of ten in the evening was the next day, and `DELETE ... WHERE time < $1::date` removed a day too many. Casts to `timestamp`, `time` and `text` were wrong too.

**Cause.** A function takes its zone from its argument's Arrow type, so that any node can run it. A parameter's type had the zone UTC.

**Fix.** The session puts the connection's zone on parameters, both when it describes a statement and when it runs it. A cast also relabels any `timestamptz` that comes with another zone, whatever its source.

**Tests.** `test_a_timestamptz_parameter_is_on_the_connections_clocks` in `tests/writes/test_values.py`.

**Cost.** Flight SQL now describes such a parameter, and a column that is one, with the call's zone.

**Review.** An independent review used such a parameter in 44 ways, sent as text and in binary, in two zones, and changed the zone between preparing a statement and running it. All that were answered agreed with PostgreSQL.
