# Lines whose tags differed only in spelling replaced each other

**Found by** an independent test of collectors.

**How it showed.** `unit=7` and `unit=07` are two series to InfluxDB. In a table whose `unit` is an `int`, the second line replaced the first, with status 204. So did two times of one `date`.

**Cause.** The tag was converted before anything looked at it, and the line then looked like a correction.

**Fix.** A tag that is not written as its column would print it counts as *loose*, like one that is no part of the key. Such a line, and any later one of its series, may add rows and repeat values, but change none.
To refuse such lines outright would stop every collector that pads its numbers.

**Cost.** A series whose tags are always padded can no longer be corrected by lines, only by SQL. Nothing records which spelling wrote a row. Tables whose tags are all texts pay nothing.

**Test.** `test_lines_whose_tags_differ_only_in_spelling_do_not_replace_each_other`.
