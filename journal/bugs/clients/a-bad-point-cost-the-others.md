# A bad point cost the others, or changed their table

**Found by** an independent test of collectors.

**How it showed.** An OTLP point without a time, or one label that was not UTF-8, had the whole request dropped. An attribute without a name failed the `ALTER TABLE` of every point that needed a column. The refused line `power,kw=rated kw=5` made `kw` a tag for good. The 97th fraction of a line, the 33rd new table of a request and a line with 500 new fields were refused for limits of our own.

**Cause.** Decoders returned one result for a request. A line asked for columns as soon as one was missing, before the rest of it was read. One statement served all lines, and its error went to all. Rounds and changes were counted, and what was left over was refused.

**Fix.** Decoders judge each point by itself, and visit repeated fields in place, so that they stay within their reservation. A line is pushed whole, with what it lacks left out, and asks only if that and the new columns' types take it. The first line decides a column's type. A statement that is refused is tried again for each line's columns. There is no count of changes, and long statements are split.

**Test.** `a_request_saves_and_makes_what_its_lines_would_one_by_one` draws requests. `a_point_that_cannot_be_decoded_costs_no_other`, `empty_items_take_no_more_memory_than_is_reserved`, `test_a_refused_line_changes_nothing_in_its_table` and `test_a_line_gets_all_the_columns_and_all_the_types_that_it_needs`.
