# A cursor kept its zone after SET TimeZone

**How it showed.** Rows that were fetched after `SET TimeZone` had their dates and texts in the zone from before. PostgreSQL shows them in the new one, and works them out in it unless it has done so already.

**Cause.** A cursor is a running query, whose plan has the zone in it.

**Fix.** Within its transaction, a fetch in another zone is refused with `0A000`. The cursor can be read again once the zone is set back.

**Test.** `test_a_cursor_is_not_read_in_another_zone` in `tests/queries/test_syntax.py`.

**Cost.** That holds also for a cursor that has no times.

**Review.** An independent review found that the fix refused a cursor `WITH HOLD` after `RESET ALL`, or after the end of a `SET LOCAL`. PostgreSQL has worked out such a cursor's rows when its transaction ended, and only shows them in the new zone. So do we now, if the transaction ended in the cursor's zone
(`test_a_held_cursor_keeps_its_values_and_shows_them_in_the_zone_of_each_fetch`).

**Review.** A later independent review held six more sequences of cursors, zones and transactions against PostgreSQL. Each fetch was right or refused, but a held cursor outlives a `ROLLBACK`, which is open (`test_a_rollback_closes_the_held_cursors_of_its_transaction`).
