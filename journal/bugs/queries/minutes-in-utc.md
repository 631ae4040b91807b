# Minutes were cut in UTC

**How it showed.** In `Africa/Monrovia`, rows of 1971 were grouped into minutes that began at half past, with other counts than PostgreSQL's.

**Cause.** The store's grid for `date_trunc('minute', time)` was taken to be even in every zone. Old offsets have seconds.

**Fix.** Minutes are even only where hours are: in a zone whose clocks never changed. Elsewhere the grid is a guess, which the store checks.

**Tests.** `test_minutes_begin_on_the_zones_clocks_where_its_offset_has_seconds` in `tests/writes/test_values.py`.

**Cost.** In a named zone, a panel by `date_trunc('minute')` takes the path of hours and days. It was not timed.

**Review.** An independent review grouped and filtered stored rows by seconds, minutes, hours and days in six zones, across changes of offset in 1937, 1972 and 2026, with the zone of the connection and one as an argument. All agreed with PostgreSQL.

**Review.** An independent review compared 3,500 groupings by 29 kinds of key with PostgreSQL, in five zones and across the end of summer time, amid deletes, late rows and added columns. All agreed. Their times were of 2026.
