# An abbreviation meant another zone than the connection's

**How it showed.** In `Asia/Shanghai`, `'2020-01-01 00:00 CST'` was Chicago's midnight, 14 hours late. In `Asia/Kolkata`, `IST` was Israel's time. Saved times and the bounds of a `DELETE` were off by as much.

**Cause.** Abbreviations were looked up in one fixed list. PostgreSQL 18 first looks among those that the connection's zone has used.

**Fix.** A name is read as an abbreviation, and gets its offset only where the connection's zone is known. If that zone has used it for several offsets, the time decides.

**Tests.** `test_an_abbreviation_is_first_one_of_the_connections_zone` in `tests/writes/test_values.py`.

**Cost.** Nothing.

**Not done.** An abbreviation that only the connection's zone knows, such as `WIB`, is refused with `0A000`.

**Review.** An independent review ran queries with `CST` again and again while it changed the connection's zone among Shanghai, Chicago and UTC, and got PostgreSQL's answers. This fix had made `Z` an abbreviation in the general reader of times and not in the quick one. The instant was the same, but the test that compares the two failed. Both now read it as UTC.

**Review.** An independent review found that `to_char(t, 'TZ')` gave `-03` in a zone that was set as `'UTC+3'`, where PostgreSQL gives `UTC`. A function knows only such a zone's offset, so `TZ` now gets `0A000` there
(`test_a_zone_that_is_only_an_offset_has_no_abbreviation` in `tests/queries/test_syntax.py`).

**Review.** A later independent review found that `TZ` was `UTC` in the zone `GMT`, which is now a named zone like any other (`gmt_is_called_so`). After `SET TIME ZONE 0` it was `UTC` too, and not `+00`. Plans now spell that zone `-00:00`, and `TZ` gets `0A000` in it as in any other offset.

**A later fix.** `SHOW` still called that zone `UTC`. It now spells it as PostgreSQL does, and as it did every other offset. Drivers are told the same text, as PostgreSQL tells them (`test_an_offset_of_zero_is_not_shown_as_utc`).

**Review.** An independent review set 26 spellings of zones, most of them of zero. Wherever both servers took one, `SHOW` and what drivers are told were PostgreSQL's.

**Review.** Another independent review ran `SET TIME ZONE 0` through JDBC, pgx, asyncpg, psycopg and psycopg2, and then read timestamps. Each driver gave what it gives with PostgreSQL.
