"""Each acknowledged row counts in its bucket once, unless a statement was meant to take it out."""

import contextlib
import random
import time
from collections import Counter
from datetime import timedelta

import psycopg
import pytest

from harness import releases, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.steps.final_buckets import (
    DAYS,
    LATE,
    QUERY,
    READINGS,
    assert_refused,
    create,
    expire,
    refreshed,
    rows,
    run,
    states,
)
from harness.steps.http import post

POLICY = "SELECT add_continuous_aggregate_policy('daily', interval '3 days', NULL, interval '1 hour')"
OLD = "time < now() - interval '5 days'"
THIN = f"DELETE FROM r WHERE turbine = 'T2' AND {OLD}"
DROP_CHUNKS = "SELECT drop_chunks('r', older_than => interval '4 days')"
NEW_YORK = "'1 day', time, 'America/New_York'"


def aggregate(query):
    return f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}"


def counts(db):
    return dict(rows(db, "SELECT turbine, sum(n) FROM daily GROUP BY 1"))


def backfill(turbine):
    return f"INSERT INTO r SELECT now() - h * interval '1 hour', '{turbine}', 1 FROM generate_series(25, 216) h"


def test_thinning_one_series_stops_only_its_own_rows_and_says_so(db, node):
    create(db)
    run(db, POLICY, "INSERT INTO r VALUES (now(), 'T2', -9999)", "DELETE FROM r WHERE kw = -9999")
    assert "kept" not in states(db)
    thinned = rows(db, "SELECT * FROM daily WHERE turbine = 'T2'")
    run(db, THIN, backfill("T3"), LATE, "UPDATE r SET kw = -kw WHERE turbine = 'T1'")
    for write in LATE.replace("T1", "T2"), backfill("T2"), f"BEGIN; DELETE FROM r WHERE turbine = 'T1' AND {OLD}; {LATE}":
        assert_refused(db, write)
        db.execute("ROLLBACK")
    then = int(time.time()) - 6 * 86400
    assert post(node.node(1), "/api/v2/write?precision=s", f"r,turbine=T2 kw=1 {then}\nr,turbine=T4 kw=1 {then}".encode())[0] == 422
    expected = sorted(thinned + [row for row in rows(db, DAYS) if row[1] != "T2"])
    assert rows(db) == refreshed(db) == expected and counts(db) == {"T1": 193, "T2": 192, "T3": 192, "T4": 1}


def test_a_deletion_of_too_many_rows_to_list_keeps_what_its_condition_covers(db):
    create(db)
    many = "SELECT now() - interval '7 days' + n * interval '1 ms', 'T2', 1 FROM generate_series(1, 100001) n"
    run(db, POLICY, f"INSERT INTO r {many}", THIN, LATE)
    assert_refused(db, LATE.replace("T1", "T2"))
    refreshed(db)
    assert counts(db) == {"T1": 193, "T2": 100_193}


def test_a_transaction_cannot_keep_a_group_that_it_has_corrected_beside_a_kept_one(db):
    create(db)
    run(db, POLICY, "BEGIN", THIN, "UPDATE r SET kw = 0 WHERE turbine = 'T1'")
    assert_refused(db, THIN.replace("T2", "T1"), "25001")


def test_a_commit_fails_if_its_group_has_been_kept_or_a_policy_set_since_its_statement(db, node):
    before = create(db)
    for statement, meanwhile in (THIN, POLICY), (LATE.replace("T1", "T2"), THIN):
        run(db, "BEGIN", statement, "INSERT INTO r VALUES (now(), 'T1', 1)")
        node.sql(meanwhile)
        assert_refused(db, "COMMIT", "40001")
        assert rows(db) == before


@pytest.mark.parametrize("count", [10, 100_001])
def test_no_old_row_is_deleted_from_a_bucket_that_has_not_ended(db, count):
    [(origin,)] = rows(db, "SELECT (now() - interval '15 days')::text")
    old = f"SELECT now() - interval '6 days' + n * interval '1 ms', 'T2', 1 FROM generate_series(1, {count}) n"
    run(db, READINGS, f"INSERT INTO r {old}", "INSERT INTO r VALUES (now(), 'T2', 1)")
    run(db, aggregate(QUERY.format(f"'30 days', time, timestamptz '{origin}'")), POLICY)
    assert_refused(db, THIN, "55000")
    db.execute(f"DELETE FROM r WHERE NOT {OLD}")
    assert counts(db) == {"T2": count}


def test_a_failing_bucket_loses_only_the_rows_that_fail_it(db):
    run(db, f"{READINGS} WITH (time_window = '1 day')", backfill("T1"), "INSERT INTO r SELECT time, 'T2', kw FROM r")
    first = "time = (SELECT min(time) FROM r)"
    run(db, f"UPDATE r SET kw = 0 WHERE turbine = 'T1' AND {first}", aggregate(DAYS.replace("sum(kw)", "sum(1 / kw)")), POLICY)
    for deletion in DROP_CHUNKS, f"DELETE FROM r WHERE {OLD}", THIN, f"DELETE FROM r WHERE {first}":
        assert_refused(db, deletion, "22012")
    run(db, "DELETE FROM r WHERE kw = 0", DROP_CHUNKS)
    assert counts(db) == {"T1": 191, "T2": 192}


@pytest.mark.parametrize("order", [1, -1])
def test_one_transaction_drops_windows_and_thins_the_local_day_that_reaches_beyond_them(db, order):
    before = create(db, bucket=NEW_YORK)
    nightly = [DROP_CHUNKS.replace("4 days", "6 days"), THIN.replace("5 days", "4 days")]
    run(db, POLICY, "BEGIN", *nightly[::order], "COMMIT")
    assert rows(db) == refreshed(db) == before


@pytest.mark.parametrize(("days", "to"), [(7, "+ interval '5 days'"), (2, "- interval '5 days'")], ids=["out of it", "into it"])
def test_a_row_does_not_move_past_a_group_that_is_kept_meanwhile(db, node, days, to):
    day = f"date_trunc('day', now()) - interval '{days} days' + interval '1 ms'"
    run(db, READINGS, backfill("T2"), f"INSERT INTO r VALUES ({day}, 'T2', -1)", aggregate(DAYS), POLICY)
    with node.connect() as mover:
        run(mover, "BEGIN", f"UPDATE r SET time = time {to} WHERE kw = -1")
        db.execute(f"{THIN} AND kw > 0")
        assert_refused(mover, "COMMIT", "40001")
    assert counts(db) == {"T2": 193}


def test_a_healthy_row_is_not_lost_for_a_faulty_one_of_its_group_and_time(db):
    run(db, READINGS, LATE, "INSERT INTO r SELECT time, 'T2', 0 FROM r")
    run(db, aggregate("SELECT time_bucket('1 day', time) AS day, sum(1 / kw) FROM r GROUP BY 1"), POLICY)
    for deletion in THIN.replace("T2", "T1"), "DELETE FROM r":
        assert_refused(db, deletion, "22012")
    db.execute(THIN)
    assert rows(db, "SELECT sum FROM daily") == [(1,)]


def test_a_drop_stores_all_but_the_failing_buckets(db):
    run(db, READINGS, backfill("T1"), "INSERT INTO r VALUES (now() - interval '30 days', 'T2', 0), (now(), 'T1', 1)")
    run(db, aggregate(DAYS.replace("sum(kw)", "sum(1 / kw)")), "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    assert counts(db) == {"T1": 193}


@pytest.mark.parametrize("more", [0, 100_001])
def test_thinning_a_series_that_the_aggregate_ignores_keeps_nothing(db, more):
    many = f"SELECT now() - interval '7 days' + n * interval '1 ms', 'T2', 1 FROM generate_series(1, {more}) n"
    run(db, READINGS, backfill("T1"), backfill("T2"), f"INSERT INTO r {many}")
    run(db, aggregate("SELECT time_bucket('1 day', time) AS day, count(*) AS n FROM r WHERE turbine = 'T1' GROUP BY 1"), POLICY)
    run(db, THIN, LATE, f"DELETE FROM r WHERE {OLD}")
    assert rows(db, "SELECT sum(n) FROM daily") == [(193,)]


def test_a_bucket_past_the_aggregates_retention_that_was_never_stored_follows_its_rows(db):
    run(db, READINGS, backfill("T1"), aggregate(DAYS).replace("continuous", "continuous, retention = '4 days'"), POLICY)
    run(db, "DELETE FROM r WHERE time = (SELECT min(time) FROM r)", "SELECT remove_retention_policy('daily')")
    assert rows(db) == refreshed(db) == rows(db, DAYS)


def test_a_transaction_whose_window_is_dropped_meanwhile_can_run_again(db, node):
    run(db, f"{READINGS} WITH (time_window = '1 day')", LATE, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE r")
    node.sql(DROP_CHUNKS)
    assert_refused(db, LATE, "40001")
    run(db, "ROLLBACK", "BEGIN", LATE, "TABLE r")
    node.sql(DROP_CHUNKS)
    assert_refused(db, "COMMIT", "40001")


def test_a_policy_of_a_year_goes_by_the_calendar_and_a_deletion_by_its_snapshot(db, node):
    run(db, READINGS, "INSERT INTO r SELECT now() - interval '1 year' - n * interval '10 minutes', 'T1', 1 FROM generate_series(1, 144) n")
    run(db, aggregate(QUERY.format("'10 minutes', time")), POLICY.replace("3 days", "1 year"))
    run(db, "CREATE TABLE settings AS SELECT now() - interval '1 year' AS cutoff", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE settings")
    node.sql("UPDATE settings SET cutoff = '2000-01-01'")
    run(db, "DELETE FROM r WHERE time < (SELECT cutoff FROM settings)", "COMMIT")
    assert (rows(db, "TABLE r"), counts(db)) == ([], {"T1": 144})


def test_windows_that_return_undo_no_thinning_or_correction_and_local_days_block_no_change_of_a_column(db):
    create(db, bucket=NEW_YORK)
    db.execute(POLICY.replace("3 days", "1 day"))
    expire(db)
    final = "day < now() - interval '6 days'"
    run(db, f"DELETE FROM daily WHERE turbine = 'T1' AND {final}", f"UPDATE daily SET total = -1 WHERE {final}")
    before = rows(db)
    db.execute("DELETE FROM r WHERE time = (SELECT min(time) FROM r WHERE time > now() - interval '1 year') AND turbine = 'T2'")
    db.execute("ALTER TABLE r RESET (retention)")
    assert rows(db, f"SELECT 1 FROM r WHERE {OLD}") and rows(db) == refreshed(db) == before
    expire(db)
    run(db, "ALTER TABLE r ADD quality smallint DEFAULT 192", "ALTER TABLE r ALTER quality TYPE bigint")
    assert_refused(db, "UPDATE r SET kw = 0")
    assert rows(db) == before


@pytest.mark.parametrize("is_thinned", [False, True])
def test_a_renamed_turbine_counts_once_in_final_and_kept_buckets(db, is_thinned):
    before = create(db, bucket=NEW_YORK)
    if is_thinned:
        run(db, POLICY, "DELETE FROM r WHERE turbine = 'T2' AND kw::int % 2 = 0 AND kw > 120")
    else:
        expire(db)
    assert_refused(db, "UPDATE r SET time = time + interval '3 days 1 second' WHERE turbine = 'T2' AND time < now() - interval '3 days'")
    db.execute("UPDATE r SET turbine = 'W2' WHERE turbine = 'T2'")
    assert sum(counts(db).values()) == 384
    db.execute("UPDATE daily SET turbine = 'W2' WHERE turbine = 'T2'")
    assert rows(db) == refreshed(db) == [(day, turbine.replace("T2", "W2"), n, total) for day, turbine, n, total in before]


def test_a_key_that_is_no_tag_cannot_be_updated(db):
    run(db, READINGS.replace("(time, turbine)", "(time)"), LATE, aggregate(DAYS), DROP_CHUNKS)
    assert_refused(db, "UPDATE daily SET turbine = 'T2'", "0A000")


@known_issue("only tags tell kept groups apart")
def test_thinning_a_table_without_a_key_stops_no_other_series(db):
    run(db, READINGS.replace("(time, turbine)", "(time)"), LATE.replace("T1", "T2"), aggregate(DAYS), POLICY)
    [(then,)] = rows(db, "SELECT time FROM r")
    db.execute(THIN)
    with contextlib.suppress(psycopg.errors.DatetimeFieldOverflow):
        db.execute("INSERT INTO r VALUES (%s, 'T1', 1)", [then])
    if counts(db) != {"T1": 1, "T2": 1}:
        raise StillBroken("the row is refused")


def test_drop_chunks_waits_for_an_aggregate_in_the_trash_and_spares_its_expired_windows(db):
    create(db, options=", time_window = '1 day'")
    run(db, "DROP MATERIALIZED VIEW daily", LATE)
    assert_refused(db, DROP_CHUNKS, "55000")
    db.execute("RESTORE TABLE daily")
    before = refreshed(db)
    expire(db, "daily")
    run(db, DROP_CHUNKS, "SELECT remove_retention_policy('daily')")
    assert rows(db) == refreshed(db) == before


def test_dropped_windows_return_from_the_trash_or_give_way_to_new_rows(db):
    create(db)
    before = rows(db, "TABLE r")
    run(db, DROP_CHUNKS, "ALTER TABLE r SET (retention = '30 days')")
    assert not rows(db, f"SELECT 1 FROM r WHERE {OLD}")
    assert_refused(db, LATE)
    run(db, "RESTORE WINDOWS OF r", "DROP MATERIALIZED VIEW daily", "PURGE TRASH")
    assert rows(db, "TABLE r") == before
    run(db, "BEGIN", DROP_CHUNKS)
    assert not rows(db, f"SELECT 1 FROM r WHERE {OLD}")
    assert_refused(db, LATE, "25001")
    run(db, "ROLLBACK", DROP_CHUNKS, LATE, "RESTORE WINDOWS OF r AS old")
    assert sorted(rows(db, "TABLE old") + rows(db, "SELECT * FROM r WHERE kw > 1")) == before
    assert rows(db, f"SELECT kw FROM r WHERE {OLD}") == [(1,)]


def test_emptied_windows_give_up_their_room_and_nothing_else(up):
    node = up(1, max_replicas=40)
    wait_until(lambda: node.value("SELECT max_replicas FROM system.nodes") == 40, "the node has said")
    load = "INSERT INTO r SELECT t, 'T1', 1 FROM generate_series(timestamptz '2025-{0}-01Z', '2025-{0}-20Z', '1 day') t"
    with node.connect() as db:
        run(db, f"{READINGS} WITH (time_window = '1 day')", aggregate(DAYS), POLICY, load.format("01"))
        assert_refused(db, load.format("02"), "53000")
        run(db, "DELETE FROM r WHERE time > '2025-01-01Z'", "REFRESH MATERIALIZED VIEW daily", load.format("02"))
        db.execute("INSERT INTO r VALUES ('2025-01-05Z', 'T2', 1)")
        assert_refused(db, "INSERT INTO r VALUES ('2025-01-05Z', 'T1', 1)")
        refreshed(db)
        assert (rows(db, "SELECT count(*) FROM r"), counts(db)) == ([(22,)], {"T1": 40, "T2": 1})


def test_no_hint_for_a_change_of_type_has_an_aggregate_dropped_in_ignorance(db):
    run(db, READINGS, aggregate(DAYS))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="would lose its statistics"):
        db.execute("ALTER TABLE r ALTER kw TYPE real")


def test_what_the_previous_release_has_kept_stays_and_thinning_waits_for_the_upgrade(up):
    with releases.previous():
        cluster = up(1)
    with cluster.connect() as db:
        before = create(db)
        run(db, POLICY, THIN.replace("5 days", "7 days"))
    releases.upgrade(cluster)
    with cluster.connect() as db:
        for deletion in THIN, DROP_CHUNKS:
            assert_refused(db, deletion, "55000")
        run(db, "INSERT INTO r VALUES (now(), 'T3', 1)", "DELETE FROM r WHERE turbine = 'T3'", "FINISH UPGRADE", THIN)
        assert_refused(db, LATE.replace("6 days", "8 days"))
        assert rows(db) == refreshed(db) == before
        db.execute(LATE.replace("6 days", "5 days"))
        assert counts(db) == {"T1": 193, "T2": 192}


def test_a_random_history_loses_no_acknowledged_row(up):
    """A statement may be refused for an aggregate's sake, and has then changed nothing."""
    draw, expected, done = random.Random(1), Counter(), Counter()
    with up(keep_free="0").connect() as db:
        db.execute("CREATE TABLE r (time timestamptz, turbine int, sensor text, kw int, PRIMARY KEY (time, turbine, sensor)) WITH (time_window = '1 day')")
        run(db, aggregate(f"SELECT time_bucket({NEW_YORK}) AS day, turbine, sensor, sum(kw) AS total FROM r GROUP BY 1, 2, 3"), POLICY)
        [(today,)] = rows(db, "SELECT date_trunc('day', now())")
        returning = f"SELECT time_bucket({NEW_YORK.replace('time,', '%s::timestamptz,')})"
        for step in range(150):
            turbine, sensor, days = draw.randrange(3), draw.choice(["pitch", "wind"]), draw.randrange(5, 12)
            at = today - timedelta(days=days, hours=-draw.randrange(24), seconds=-step)
            others = {
                "thin": f"DELETE FROM r WHERE sensor = '{sensor}' AND turbine = {turbine} AND time < '{at}' AND kw % 2 = 0",
                "drop": f"SELECT drop_chunks('r', older_than => interval '{max(days, 9)} days')",
                "return": "RESTORE WINDOWS OF r",
                "refresh": "CALL refresh_continuous_aggregate('daily', NULL, NULL)",
                "trash": "DROP MATERIALIZED VIEW daily",
            }
            kind = draw.choice([*others, "thin", *["write"] * 9])
            try:
                db.execute(others.get(kind, f"INSERT INTO r VALUES ('{at}', {turbine}, '{sensor}', {step})"))
            except psycopg.Error as error:
                assert (kind, error.sqlstate) in {("write", "22008"), ("return", "55000")}
                continue
            done[kind] += 1
            if kind == "trash":
                db.execute("RESTORE TABLE daily")
            elif kind == "write":
                expected[db.execute(returning, [at]).fetchone()[0], turbine, sensor] += step
            assert rows(db) == sorted((*group, total) for group, total in expected.items()), step
        assert "kept" in states(db)
    assert done["write"] > 40 and done["thin"] > 5
