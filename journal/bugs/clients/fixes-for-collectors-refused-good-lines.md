# Two fixes for collectors refused good lines, and three gaps beside them

**Found by** an independent test of the fixes for collectors.

## A refused line barred all corrections of its series

**How it showed.** `p,s=a,mode=manual v=2` got 400 and saved nothing, since `mode` is a value column and the row was there. Each later correction of that series got 400 too.

**Cause.** The catalog noted the series as loose before the write, and only the write shows a collision.

**Fix.** The note comes after the write and before the answer, for the lines that were saved. If it fails, the request is sent again. A plain line that comes in between is concurrent, as was one that had read the catalog just before the note.
Replicas name only their first hundred collisions, so the later ones still count as saved if any line of that table was.

**Test.** `test_a_refused_line_bars_no_correction_of_its_series`.

## A first fraction was dropped in a table with a retention

**How it showed.** With an expired window in the trash, `v=1.5,w=2` for a `bigint` got 400. A table with a retention nearly always has such a window.

**Cause.** The line was refused on purpose, since a change of type outdates those windows. That traded a point which is lost for good against expired rows which can still be copied.

**Fix.** That refusal is undone. The right fix, windows that are converted as they return, is not built, and is a known issue.

**Test.** `test_a_fraction_is_saved_beside_an_expired_window_whose_rows_can_still_be_copied`.

## The advice for a long integer rounded the saved ones

**How it showed.** After "change its type to numeric", the saved 1799611070123456 was 1799611070123460.

**Cause.** A cast of a double to `numeric` keeps 15 digits, as in PostgreSQL. One through text keeps 17, which still rounds 2^60.

**Fix.** The hint has a `USING` that takes whole numbers through `bigint`. The hint for a fraction, which advises a double, now names `numeric` for long integers.

**Test.** `test_the_advice_for_a_long_integer_rounds_no_saved_value`.

## One table without room blocked a collector's others

**How it showed.** At `max_replicas`, a batch for a table with room and one without got 503 at every resend.

**Cause.** A line whose current window has no room was always postponed, since all later points of its table need that window. Other tables' points do not.

**Fix.** Such lines are refused by name if another table, which lacks no current window, has saved points of the request. A request for the full table alone still waits, since nothing shows that its sender has others.

**Test.** `test_a_table_without_room_for_its_current_window_holds_up_no_other`.

## Two streams swapped keys in a copy of their table

**How it showed.** After `INSERT ... SELECT` into a new table, the stream that came first took the plain key, and went on the other's counter.

**Cause.** A copy got its source's buckets, but not the entries that say whose each plain key is.

**Fix.** A copy that keeps times and tags gets those too. An entry that the target has stays.

**Test.** `test_streams_keep_their_keys_in_a_copy_of_their_table`.
