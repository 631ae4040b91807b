"""As in TimescaleDB, buckets before a policy's `start_offset` outlast the deletion of their raw rows."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import trefoil, wait_until
from harness.steps.final_buckets import (
    DAYS,
    LATE,
    QUERY,
    READINGS,
    assert_live,
    assert_refused,
    create,
    expire,
    refreshed,
    rows,
    run,
    states,
)

POLICY = """SELECT add_continuous_aggregate_policy('daily', start_offset => interval '3 days',
    end_offset => interval '1 hour', schedule_interval => interval '1 hour')"""
THIN = "DELETE FROM r WHERE turbine = 'T2' AND time < now() - interval '5 days'"
FORCE = "CALL refresh_continuous_aggregate('daily', NULL, NULL, force => true)"


@pytest.mark.parametrize(
    "deletion",
    [THIN, "DELETE FROM r WHERE kw > 150", "DELETE FROM r WHERE time < (SELECT now() - interval '5 days')", f"BEGIN; {THIN}; COMMIT"],
)
def test_deleting_old_rows_keeps_their_statistics(db, deletion):
    before = create(db)
    run(db, POLICY, deletion)
    assert rows(db) == before != rows(db, DAYS)
    db.execute("REFRESH MATERIALIZED VIEW daily")
    assert rows(db) == before and "kept" in states(db)


def test_buckets_that_were_not_stored_yet_are_kept_too(db):
    run(db, READINGS, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}", POLICY, LATE)
    refreshed(db)
    run(db, LATE, LATE.replace("6 days", "9 days"))
    before = rows(db)
    db.execute("TRUNCATE r")
    assert rows(db) == before and len(before) == 2


def test_later_buckets_follow_a_deletion_and_earlier_ones_all_else(db):
    create(db)
    run(db, POLICY, LATE, "UPDATE r SET kw = 0 WHERE kw = 200", "DELETE FROM r WHERE time > now() - interval '30 hours'")
    assert (before := rows(db)) == rows(db, DAYS)
    [(start,)] = rows(db, "SELECT now() - interval '3 days'")
    db.execute("DELETE FROM r WHERE turbine = 'T2'")
    assert rows(db) == [row for row in before if row[0] < start or row[1] == "T1"]


def test_only_a_forced_refresh_computes_the_kept_buckets_of_its_range_again(db):
    create(db)
    [(day,)] = rows(db, "SELECT time_bucket('1 day', now() - interval '6 days')")
    run(db, POLICY, LATE)
    before = rows(db)
    db.execute(THIN)
    assert rows(db) == refreshed(db) == before
    [(snapshot,)] = rows(db, "SELECT trefoil_snapshot()")
    db.execute("CALL refresh_continuous_aggregate('daily', %s, NULL, force => true)", [day])
    assert rows(db) == [row for row in before if row[0] < day] + [row for row in rows(db, DAYS) if row[0] >= day]
    db.execute(f"SET trefoil.snapshot = {snapshot}")
    assert rows(db) == before


def test_a_transaction_sees_them_kept_and_its_rollback_leaves_them_live(db):
    before = create(db)
    run(db, POLICY, "BEGIN", THIN)
    assert rows(db) == before
    run(db, "ROLLBACK", LATE)
    assert rows(db) == rows(db, DAYS)


def test_kept_buckets_outlast_expiry_the_trash_and_a_backup(db, node, up, tmp_path):
    before = create(db)
    run(db, POLICY, THIN)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    expire(db)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE daily", "RESTORE TABLE r", "ALTER TABLE r RESET (retention)", "REFRESH MATERIALIZED VIEW daily")
    assert rows(db) == before
    other = up(1)
    trefoil("restore", tmp_path / "backups", "--url", other.url)
    with other.connect() as restored:
        run(restored, "REFRESH MATERIALIZED VIEW daily", THIN.replace("T2", "T1"))
        assert rows(restored) == before


def test_a_kept_bucket_can_be_deleted(db):
    before = create(db)
    run(db, POLICY, "DELETE FROM r WHERE turbine = 'T2'", "DELETE FROM daily WHERE turbine = 'T2'")
    assert rows(db) == [row for row in before if row[1] == "T1"]


def test_a_row_that_fails_the_query_can_be_deleted(db):
    run(db, READINGS, LATE, LATE.replace(", 1)", ", 0)"))
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS.replace('sum(kw)', 'sum(1 / kw)')}")
    run(db, POLICY, "DELETE FROM r WHERE kw = 0")
    assert rows(db, "SELECT n FROM daily") == [(1,)]


@pytest.mark.parametrize(
    "end",
    ["SELECT remove_continuous_aggregate_policy('daily')", "SELECT remove_continuous_aggregate_policy('daily'); SELECT add_continuous_aggregate_policy('daily', NULL, NULL, '1 hour')"],
)
def test_without_a_start_every_bucket_follows_deletions(db, end):
    create(db)
    assert_refused(db, POLICY.replace("'3 days'", "'-3 days'"), "22023")
    run(db, POLICY, end)
    assert_live(db)


def test_a_second_policy_takes_effect_only_once_the_first_is_removed(db):
    before = create(db)
    longer = "SELECT add_continuous_aggregate_policy('daily', %s, NULL, '1 hour', if_not_exists => %s)"
    db.execute(POLICY)
    db.execute(longer, ["1 month", True])
    db.execute(longer, ["3 days", False])
    assert_refused(db, longer % ("'1 month'", "false"), "42710")
    db.execute(THIN)
    assert rows(db) == before
    db.execute("SELECT remove_continuous_aggregate_policy('daily')")
    db.execute(longer, ["1 month", False])
    db.execute(FORCE)
    assert_live(db)


@pytest.mark.parametrize("older_than", ["interval '5 days'", "older_than => now() - interval '5 days', verbose => true"])
def test_drop_chunks_drops_whole_windows_and_keeps_their_buckets(db, older_than):
    before = create(db)
    [(day, windows)] = rows(db, """SELECT min(d), count(DISTINCT time_bucket('1 day', time))
        FROM r, (SELECT time_bucket('1 day', now() - interval '5 days')) a (d) WHERE time < d""")
    run(db, "BEGIN", f"SELECT drop_chunks('r', {older_than})", "ROLLBACK")
    assert rows(db, DAYS) == before
    assert len(rows(db, f"SELECT drop_chunks('r', {older_than})")) == windows
    assert rows(db, DAYS) == [row for row in before if row[0] >= day]
    assert rows(db) == before


def test_drop_chunks_spares_the_windows_of_a_bucket_that_has_not_ended(db):
    [(origin,)] = rows(db, "SELECT (now() - interval '10 days')::text")
    run(db, f"{READINGS} WITH (time_window = '1 day')", LATE)
    bucket = f"'20 days', time, timestamptz '{origin}'"
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {QUERY.format(bucket)}")
    assert db.execute("SELECT drop_chunks('r', %s::timestamptz)", ["2999-01-01"]).fetchall() == []
    assert rows(db, "SELECT n FROM daily") == [(1,)]
    for call, code in [("'daily', now()", "42809"), ("'r', NULL", "22023"), ("'r', newer_than => now()", "42883")]:
        assert_refused(db, f"SELECT drop_chunks({call})", code)


def test_deletions_that_store_the_same_buckets_at_once_cost_none(db, node):
    run(db, f"{READINGS} WITH (time_window = '1 day')", f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}", POLICY)
    db.execute("INSERT INTO r SELECT now() - d * interval '1 day', 'T' || t, d FROM generate_series(6, 12) d, generate_series(1, 4) t")
    before = rows(db)
    with ThreadPoolExecutor() as pool:
        list(pool.map(node.sql, [THIN.replace("T2", f"T{number}") for number in range(1, 5)]))
    assert rows(db, "TABLE r") == [] and rows(db) == before


DROP_CHUNKS = "SELECT drop_chunks('r', older_than => interval '3 days')"


@pytest.mark.parametrize("deletion", [THIN, "DELETE FROM r WHERE kw > 150", "TRUNCATE r", DROP_CHUNKS])
def test_buckets_are_not_kept_without_their_transactions_earlier_writes(db, deletion):
    before = create(db)
    run(db, POLICY, "BEGIN", "UPDATE r SET kw = kw + 1")
    assert_refused(db, deletion, "25001")
    db.execute("ROLLBACK")
    assert rows(db) == before == rows(db, DAYS)


def test_a_transaction_writes_new_rows_and_thins_old_ones_twice(db):
    create(db)
    run(db, POLICY, "BEGIN", "INSERT INTO r VALUES (now(), 'T3', 1)")
    before = rows(db)
    run(db, THIN, THIN.replace("T2", "T1"), "COMMIT")
    assert rows(db) == before != rows(db, DAYS)


@pytest.mark.parametrize("deletion", [THIN, DROP_CHUNKS])
def test_no_rows_are_deleted_under_an_aggregate_that_is_not_committed(db, deletion):
    run(db, READINGS, LATE.replace("T1", "T2"), "BEGIN")
    run(db, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}", POLICY)
    assert_refused(db, deletion, "25001")
    db.execute("ROLLBACK")


def test_a_block_cannot_refresh_kept_buckets_since_no_rollback_would_undo_that(db):
    before = create(db)
    run(db, POLICY, THIN, "BEGIN")
    assert_refused(db, FORCE, "25001")
    db.execute("ROLLBACK")
    assert rows(db) == before


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"])
@pytest.mark.parametrize("deletion", [THIN, "DELETE FROM r WHERE kw > 100", "TRUNCATE r", DROP_CHUNKS])
def test_a_late_row_that_is_saved_before_a_deletions_commit_stays_in_its_bucket(db, node, begin, deletion):
    create(db)
    old = "SELECT * FROM daily WHERE day < now() - interval '4 days'"
    before = rows(db, old)
    run(db, POLICY, begin, deletion)
    node.sql(LATE)
    shown = sorted(node.sql(old))
    db.execute("COMMIT")
    assert rows(db, old) == shown != before
    assert not set(shown) <= set(rows(db, DAYS))


def test_a_late_row_stays_in_its_bucket_when_the_thinned_windows_expire(db, node):
    create(db)
    run(db, POLICY, "BEGIN", THIN)
    node.sql(LATE)
    shown = sorted(node.sql("TABLE daily"))
    db.execute("COMMIT")
    expire(db)
    assert rows(db) == shown


def test_a_deletion_is_refused_if_a_late_row_keeps_its_bucket_from_being_stored(db, node):
    run(db, READINGS, LATE.replace("T1", "T2"))
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS.replace('sum(kw)', 'sum(1 / kw)')}")
    run(db, POLICY, "BEGIN", THIN)
    node.sql("INSERT INTO r SELECT time, 'T1', 0 FROM r")
    assert_refused(db, "COMMIT", "40001")
    assert rows(db, "SELECT count(*) FROM r") == [(2,)]


def test_a_lone_deletion_among_steady_late_rows_keeps_all_that_came_before_it(db, node):
    create(db)
    db.execute(POLICY)
    count = "SELECT sum(n) FROM daily WHERE turbine = 'T3'"
    stop, shown = threading.Event(), [0]

    def write_late_rows():
        with node.connect() as writer:
            while not stop.is_set():
                writer.execute(LATE.replace("T1", "T3"))
                shown.append(rows(writer, count)[0][0])

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_late_rows)
        try:
            wait_until(lambda: len(shown) > 3, "late rows are coming")
            db.execute(THIN)
        finally:
            stop.set()
        writing.result()
    assert shown == sorted(shown) and rows(db, count) == [(shown[-1],)]


@pytest.mark.parametrize("storing", ["REFRESH MATERIALIZED VIEW daily", THIN])
def test_a_block_that_has_deleted_many_kept_buckets_stores_others(db, storing):
    create(db)
    old = "now() - interval '15 days'"
    db.execute(f"INSERT INTO r SELECT {old} - interval '5 days', n::text, 1 FROM generate_series(0, 100000) n")
    run(db, POLICY, f"DELETE FROM r WHERE time < {old}", LATE, "SET statement_timeout = '60 s'", "BEGIN")
    run(db, f"DELETE FROM daily WHERE day < {old}", storing, "COMMIT")
    assert rows(db, f"SELECT 1 FROM daily WHERE day < {old}") == []


CORRECTIONS = ["UPDATE daily SET total = -1 WHERE {}", "UPDATE daily SET turbine = 'T9' WHERE {}", "DELETE FROM daily WHERE {}"]
THINNED = "turbine = 'T2' AND day < now() - interval '6 days'"


@pytest.mark.parametrize("correction", CORRECTIONS)
def test_a_block_thins_rows_and_corrects_their_buckets(db, correction):
    before = create(db)
    run(db, POLICY, "BEGIN", THIN, correction.format(THINNED))
    corrected = rows(db)
    run(db, "COMMIT", "REFRESH MATERIALIZED VIEW daily")
    assert rows(db) == corrected != before


@pytest.mark.parametrize("correction", CORRECTIONS)
def test_such_a_correction_hides_no_late_row(db, node, correction):
    create(db)
    run(db, POLICY, "BEGIN", THIN, correction.format(THINNED))
    node.sql("INSERT INTO r VALUES (now() - interval '7 days', 'T2', 1)")
    shown = sorted(node.sql("TABLE daily"))
    assert_refused(db, "COMMIT", "40001")
    assert rows(db) == shown == rows(db, DAYS)
