"""An aggregate comes through the making anew of its table, whatever was deleted just before or is just after."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.steps.final_buckets import LATE, QUERY, READINGS, create, expire, refreshed, rows, run

RAW = QUERY.format("'1 day', time")
SWAP = ["DROP TABLE r CASCADE", "ALTER TABLE r2 RENAME TO r", "RESTORE TABLE daily"]


def copy(db, window="1 day", condition="true"):
    new = READINGS.replace("TABLE r", "TABLE r2")
    run(db, f"{new} WITH (time_window = '{window}')", f"INSERT INTO r2 SELECT * FROM r WHERE {condition}")


@pytest.mark.parametrize("outdate", [["DELETE FROM r WHERE turbine = 'T2'"], ["DROP MATERIALIZED VIEW daily", "RESTORE TABLE daily"]])
def test_outdated_buckets_outlive_a_table_with_fewer_rows(db, outdate):
    create(db)
    run(db, *outdate)
    before = rows(db)
    copy(db, "3650 days", "time > now() - interval '2 days'")
    run(db, *SWAP)
    assert rows(db) == refreshed(db) == before


def test_deleted_readings_do_not_come_back_as_final_buckets(db):
    create(db)
    db.execute("DELETE FROM r WHERE time < now() - interval '4 days'")
    copy(db)
    run(db, *SWAP)
    assert rows(db) == rows(db, RAW)
    db.execute(LATE)
    assert refreshed(db) == rows(db, RAW)


def test_a_table_is_dropped_and_its_buckets_kept_although_they_cannot_be_computed(db):
    run(db, READINGS, LATE)
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {RAW.replace('sum(kw)', 'sum(1 / kw)')}")
    before = refreshed(db)
    run(db, "UPDATE r SET kw = 0", "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    assert rows(db) == before


def test_a_deletion_shows_although_it_comes_while_the_new_table_is_being_compared(node, db):
    create(db, window="6 hours")
    db.execute("INSERT INTO r SELECT now() - d * interval '1 day', 'T1', d FROM generate_series(10, 40) d")
    refreshed(db)
    copy(db)
    run(db, *SWAP[:2])
    with ThreadPoolExecutor(1) as thread:
        restoring = thread.submit(node.sql, SWAP[2])
        while not (restoring.done() or rows(db, "SELECT 1 FROM pg_class WHERE relname = 'daily'")):
            pass
        db.execute("DELETE FROM r WHERE turbine = 'T2'")
        restoring.result()
    assert rows(db) == refreshed(db) == rows(db, RAW)


def test_an_aggregate_goes_by_names_that_its_old_table_had_swapped(db):
    table = READINGS.replace("kw float8", "kw float8, other float8, z text")
    run(db, table, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {RAW}")
    run(db, *(f"ALTER TABLE r RENAME {it}" for it in ["kw TO x", "other TO kw", "x TO other"]))
    run(db, table.replace("TABLE r", "TABLE r2"), "ALTER TABLE r2 RENAME z TO note", *SWAP)
    db.execute("INSERT INTO r (time, turbine, kw, other) VALUES (now(), 'T1', 7, 100)")
    assert rows(db, "SELECT total FROM daily") == [(100,)]


def test_buckets_in_the_aggregates_own_trash_are_compared_too(db):
    before = create(db, options=", time_window = '1 day'")
    expire(db, "daily")
    copy(db)
    run(db, *SWAP)
    assert rows(db) == before
    db.execute(LATE)
    assert rows(db) == rows(db, RAW)


def test_a_window_with_many_groups_is_compared_in_little_memory(up):
    with up(1, query_memory="32MiB").connect() as db:
        series = "generate_series(0, 143) m, generate_series(1, 5000) t"
        run(db, READINGS, f"INSERT INTO r SELECT timestamptz '2026-01-01 00:00Z' + m * interval '10 min', 'T' || t, m FROM {series}")
        db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {RAW.replace('1 day', '10 min')}")
        db.execute("CALL refresh_continuous_aggregate('daily', NULL, NULL)")
        copy(db, condition="turbine <> 'T999' OR kw <> 6")
        run(db, *SWAP)
        finals = "SELECT range_start::text, range_end::text FROM system.continuous_aggregates WHERE state = 'final'"
        assert rows(db, finals) == [("2026-01-01 01:00:00+00", "2026-01-01 01:10:00+00")]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.NotNullViolation, reason="it stores that key as a tag")
def test_an_aggregate_stores_a_null_in_what_was_a_tag_of_its_old_table(db):
    create(db)
    run(db, "CREATE TABLE r2 (time timestamptz PRIMARY KEY, turbine text, kw float8)", *SWAP)
    db.execute("INSERT INTO r VALUES (now() - interval '50 days', NULL, 1)")
    db.execute("CALL refresh_continuous_aggregate('daily', NULL, NULL)")


TOO_MANY = pytest.mark.xfail(strict=True, raises=psycopg.errors.DatetimeFieldOverflow, reason="a plan pays for each range of final buckets")


@pytest.mark.parametrize(("width", "buckets"), [("1 hour", 24), ("10 minutes", 144), pytest.param("5 minutes", 288, marks=TOO_MANY)])
def test_equal_buckets_between_many_that_differ_take_rows(db, width, buckets):
    readings = f"SELECT timestamptz '2026-01-01 00:00Z' + n * interval '{width}', '{{}}', n % 2 FROM generate_series(0, {buckets - 1}, {{}}) n"
    run(db, READINGS, f"INSERT INTO r {readings.format('T1', 1)}")
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {RAW.replace('1 day', width)}")
    before = refreshed(db)
    copy(db)
    run(db, "UPDATE r2 SET kw = 2 * kw", *SWAP, f"INSERT INTO r {readings.format('T2', 2)}")
    expected = sorted(before + [(start, "T2", 1, 0) for start, *_ in before[::2]])
    assert rows(db) == expected
    db.execute("CALL refresh_continuous_aggregate('daily', NULL, '2026-01-01 02:00Z')")
    assert rows(db) == expected
    assert rows(db, f"SELECT * FROM daily WHERE day >= '{before[-2][0]}'") == expected[-3:]


def test_an_aggregate_is_not_restored_onto_a_new_table_whose_columns_have_exchanged_names(db):
    table = READINGS.replace("kw float8", "kw float8, wind float8")
    run(db, table, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {RAW}", "DROP TABLE r CASCADE", table)
    run(db, *(f"ALTER TABLE r RENAME {it}" for it in ("kw TO x", "wind TO kw", "x TO wind")))
    with pytest.raises(psycopg.errors.InvalidTableDefinition):
        db.execute("RESTORE TABLE daily")


@pytest.mark.parametrize(("old", "new", "follows"), [("timestamp", "timestamptz", False), ("text", "numeric", False), ("varchar(5)", "text", True)])
def test_nor_onto_one_whose_column_has_another_type(db, old, new, follows):
    table = READINGS.replace("float8", "{}").format
    query = RAW.replace("sum(", "max(")
    run(db, table(old), f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}", "DROP TABLE r CASCADE", table(new))
    if follows:
        run(db, "RESTORE TABLE daily", LATE.replace(", 1)", ", 'a long text')"))
        assert refreshed(db) == rows(db, query)
    else:
        with pytest.raises(psycopg.errors.InvalidTableDefinition):
            db.execute("RESTORE TABLE daily")
