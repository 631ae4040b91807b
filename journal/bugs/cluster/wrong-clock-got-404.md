# A first line with a wrong clock got 404, and stopped the documented bridge

**Found by** the test of the bridge from MQTT, which failed now and then.

**How it showed.** If the bridge's first request held only a reading of the year 2200, it got 404 and ended.

**Cause.** Such a line makes no table, and was refused for the lack of one.

**Fix.** It is refused for its time, with 400, as it is once the table exists.

**Test.** `test_a_first_line_with_a_wrong_clock_is_refused_for_its_time`.
