# Lines whose tags differed only in spelling replaced each other

**Found by** an independent test of collectors.

**How it showed.** `unit=7` and `unit=07` are two series to InfluxDB. In a table whose `unit` is an `int`, the second line replaced the first, with status 204. So did two times of one `date`.

**Cause.** The tag was converted before anything looked at it, and the line then looked like a correction.

**Fix.** A tag of which its column drops something (leading zeros, rounded digits, a time of day or a zone) counts as *loose*, like one that is no part of the key. Such a line, and any later one of its series, may add rows and repeat values, but change none.
To refuse such lines outright would stop every collector that pads its numbers.

At first any spelling counted that the column would not print. An independent test found that this refused the corrections of ordinary programs: `True` from Python, or `1.5` for a `numeric(4, 2)`.
Now the text and the stored value are both read as the widest type of their kind, and must be equal.

**Cost.** A series whose tags are always padded can no longer be corrected by lines, only by SQL. Nothing records which spelling wrote a row. Tables whose tags are all texts pay nothing.

**Tests.** `test_lines_whose_tags_differ_only_in_spelling_do_not_replace_each_other` and `test_a_line_is_corrected_in_any_spelling_of_which_its_tag_loses_nothing`.
`test_a_line_with_a_padded_number_for_a_tag_is_corrected` is expected to fail.
