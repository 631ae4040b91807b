# A cursor kept its zone after SET TimeZone

**How it showed.** Rows that were fetched after `SET TimeZone` had their dates and texts in the zone from before. PostgreSQL shows them in the new one, and works them out in it unless it has done so already.

**Cause.** A cursor is a running query, whose plan has the zone in it.

**Fix.** A fetch in another zone is refused with `0A000`. The cursor can be read again once the zone is set back.

**Test.** `test_a_cursor_is_not_read_in_another_zone` in `tests/test_syntax.py`.

**Cost.** That holds also for a cursor that has no times, and for one `WITH HOLD` that was declared under `SET LOCAL TimeZone`.
