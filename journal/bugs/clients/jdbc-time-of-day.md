# JDBC stored a time of day a thousand times too small

An independent test of the clients found it. The Flight SQL driver sends milliseconds whatever it is asked for, which was allowed for only in a bare timestamp. Every time is now asked for in milliseconds. `test_every_time_is_asked_for_in_the_milliseconds_that_jdbc_sends` shows it.
