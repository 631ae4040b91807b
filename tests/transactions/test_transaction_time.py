"""`now()` stands still in a transaction, and yet no reading that it dates replaces another."""

import contextlib

import pytest
from psycopg import errors

STATEMENTS = [
    "INSERT INTO t VALUES (now(), 'a', %s)",
    "INSERT INTO t (s, v) VALUES ('a', %s)",
    "INSERT INTO t VALUES (DEFAULT, 'a', %s)",
    "INSERT INTO t (v, s, time) VALUES (%s, 'a', current_timestamp - interval '1 min')",
    "INSERT INTO t SELECT now(), 'a', %s",
    "INSERT INTO t VALUES (clock_timestamp(), 'a', %s)",
    "INSERT INTO t SELECT clock_timestamp(), 'a', %s",
    "INSERT INTO t (s, v) SELECT 'a', %s",
    "INSERT INTO t SELECT g, 'a', %s FROM generate_series(now(), now(), interval '1 s') g",
    "INSERT INTO t SELECT unnest(ARRAY[localtimestamp]), 'a', %s",
]


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t CASCADE")
    shared_cluster.sql("CREATE TABLE t (time timestamptz DEFAULT now(), s text, v int, PRIMARY KEY (time, s))")
    with shared_cluster.connect() as connection:
        yield connection


def values(connection):
    return [v for (v,) in connection.execute("SELECT v FROM t ORDER BY time, s")]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"])
@pytest.mark.parametrize("insert", STATEMENTS)
def test_each_reading_of_a_series_is_kept(one, begin, insert):
    one.execute(begin)
    for v in range(3):
        one.execute(insert, [v])
    one.execute(f"COMMIT; {begin}")
    one.cursor().executemany(insert, [[v] for v in range(3, 12)])
    one.execute("COMMIT")
    assert values(one) == list(range(12))


@pytest.mark.parametrize("rows", ["SELECT max(time), 'a', %s FROM clock", "VALUES ((SELECT time FROM clock), 'a', %s)"])
def test_so_is_each_that_a_view_dates(one, rows):
    one.execute("CREATE OR REPLACE VIEW clock AS SELECT now() AS time")
    with one.transaction():
        one.cursor().executemany(f"INSERT INTO t {rows}", [[0], [1], [2]])
    assert values(one) == [0, 1, 2]


def test_so_is_each_that_is_copied(one):
    with one.transaction():
        for v in range(3):
            with one.cursor().copy("COPY t (s, v) FROM STDIN") as copy:
                copy.write_row(["a", v])
    assert values(one) == [0, 1, 2]


def test_other_series_and_upserts_have_the_transactions_time(one):
    with one.transaction():
        one.cursor().executemany("INSERT INTO t (s, v) VALUES (%s, 1)", [["a"], ["b"]])
        one.execute("INSERT INTO t VALUES (now(), 'a', 2) ON CONFLICT (time, s) DO UPDATE SET v = excluded.v")
        assert one.execute("SELECT count(*) FROM t WHERE time = now()").fetchone() == (2,)
    assert values(one) == [2, 1]


def test_so_is_each_that_has_the_time_elsewhere_in_its_key(one):
    one.execute("DROP TABLE t; CREATE TABLE t (time timestamptz, s timestamptz DEFAULT now(), v int, PRIMARY KEY (time, s))")
    with one.transaction():
        for v in range(3):
            one.execute("INSERT INTO t (time, v) VALUES ('2026-03-01', %s)", [v])
    assert values(one) == [0, 1, 2]


def test_a_time_that_comes_back_twice_in_milliseconds_is_refused(one):
    with one.transaction():
        (now,) = one.execute("SELECT date_trunc('milliseconds', now())").fetchone()
        one.execute("INSERT INTO t VALUES (%s, 'a', 1)", [now])
        with pytest.raises(errors.UniqueViolation), one.transaction():
            one.execute("INSERT INTO t VALUES (%s, 'a', 2)", [now])
    assert values(one) == [1]


STAGING = "TABLE staging (time timestamptz DEFAULT now(), s text, v int, loaded timestamptz DEFAULT now())"
COPY_ON = "INSERT INTO t SELECT time, s, v FROM staging"


@pytest.mark.parametrize("between", ["", "COMMIT"])
@pytest.mark.parametrize("insert", [it for it in STATEMENTS if "clock_" not in it])
def test_readings_that_a_staging_table_has_dated_alike_are_refused(one, insert, between):
    one.execute(f"BEGIN; CREATE TEMP {STAGING}")
    one.cursor().executemany(insert.replace("INTO t", "INTO staging"), [[0], [1], [2]])
    one.execute(between)
    with pytest.raises(errors.UniqueViolation, match="now"):
        one.execute(COPY_ON)
    one.execute("ROLLBACK")
    assert values(one) == []


def test_staged_rows_that_lose_nothing_to_now_are_copied_on(one):
    one.execute(f"BEGIN; CREATE TEMP {STAGING}; INSERT INTO staging (s, v) VALUES ('a', 1), ('b', 2)")
    for _ in range(2):
        one.execute("INSERT INTO staging VALUES ('2026-03-01Z', 'a', 0); INSERT INTO staging VALUES (clock_timestamp(), 'a', 3)")
    one.execute(f"{COPY_ON}; INSERT INTO staging (s, v) VALUES ('a', 1); {COPY_ON} ON CONFLICT DO NOTHING; COMMIT")
    assert values(one) == [0, 1, 2, 3, 3]


def test_staged_readings_that_updates_have_dated_alike_are_refused(one):
    one.execute(f"BEGIN; CREATE TEMP {STAGING}")
    for v in range(2):
        one.execute(f"INSERT INTO staging VALUES (NULL, 'a', {v}, NULL); UPDATE staging SET time = now() WHERE time IS NULL")
    with pytest.raises(errors.UniqueViolation, match="now"):
        one.execute(COPY_ON)
    one.execute("ROLLBACK")


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT coalesce(at, now()), 'a', 1 FROM (VALUES (timestamptz '2026-03-01Z')) AS raw (at)",
        "VALUES ('2026-03-01Z', 'a', 1), (now(), 'b', NULL)",
        "VALUES (date_trunc('day', now()), 'a', 1)",
    ],
)
def test_a_resent_reading_is_copied_on_although_its_column_reads_the_clock(one, rows):
    one.execute(f"BEGIN; CREATE TEMP {STAGING}; INSERT INTO staging {rows}; INSERT INTO staging {rows}")
    one.execute(f"{COPY_ON} WHERE v = 1; COMMIT")
    assert values(one) == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table does not know that its times came from now()")
def test_staged_readings_that_another_connection_copies_on_are_kept_or_refused(one, shared_cluster):
    with one.transaction():
        one.execute(f"CREATE {STAGING}")
        one.cursor().executemany("INSERT INTO staging (s, v) VALUES ('a', %s)", [[0], [1], [2]])
    with contextlib.suppress(errors.UniqueViolation):
        shared_cluster.sql(COPY_ON)
        assert values(one) == [0, 1, 2]


@pytest.mark.parametrize("time", ["now()", "now() - interval '1 s'"])
def test_a_time_that_is_passed_on_twice_is_refused(one, time):
    one.execute("PREPARE p (timestamptz, int) AS INSERT INTO t VALUES ($1, 'a', $2)")
    one.execute(f"BEGIN; EXECUTE p({time}, 1)")
    with pytest.raises(errors.UniqueViolation):
        one.execute(f"EXECUTE p({time}, 2)")
    one.execute("COMMIT")
    assert values(one) == [1]


@pytest.mark.xfail(strict=True, raises=errors.UniqueViolation, reason="an argument is a value, and keeps its time")
def test_a_second_execute_with_now_gets_its_own_time(one):
    one.execute("PREPARE p (timestamptz, int) AS INSERT INTO t VALUES ($1, 'a', $2)")
    one.execute("BEGIN; EXECUTE p(now(), 1)")
    one.execute("EXECUTE p(now(), 2); COMMIT")
    assert values(one) == [1, 2]


def test_no_reading_lies_in_its_transactions_future(one):
    with one.transaction():
        one.cursor().executemany(STATEMENTS[1], [[1], [2], [3]])
        assert one.execute("SELECT count(*) FROM t WHERE time <= now()").fetchone() == (3,)


MANY = "FROM generate_series(1, 250000) i"
OLD = "timestamptz '2026-03-01' + i * interval '1 ms'"


@pytest.mark.parametrize(
    "steps",
    [
        [f"INSERT INTO t SELECT {OLD}, '{s}', 1 {MANY} WHERE {OLD} < now()" for s in "ab"],
        [f"INSERT INTO t SELECT {OLD}, 'a', {v} FROM generate_series(1, 2) i WHERE {OLD} < now()" for v in (1, 2)],
        [f"INSERT INTO t SELECT now() - i * interval '1 us', '{s}', 1 {MANY}" for s in "ab"],
        [STATEMENTS[0] % 1, "DELETE FROM t WHERE s = 'a'", STATEMENTS[0] % 2],
        [
            "INSERT INTO t VALUES (now(), 'b', 1); DELETE FROM t WHERE s = 'b'; SAVEPOINT p",
            *[STATEMENTS[0] % 1, "ROLLBACK TO p", STATEMENTS[0] % 2],
        ],
    ],
    ids=["many stored times", "stored times again", "many dated rows", "deleted", "rolled back"],
)
def test_it_moves_for_nothing_but_a_reading_that_would_be_replaced(one, steps):
    with one.transaction():
        began = one.execute("SELECT now()").fetchone()
        for step in steps:
            one.execute(step)
        assert one.execute("SELECT now()").fetchone() == began


def test_the_last_of_many_dated_readings_is_kept_too(one):
    with one.transaction():
        one.execute(f"INSERT INTO t SELECT now() - (250000 - i) * interval '1 s', 'a', 1 {MANY}")
        one.execute(STATEMENTS[0], [2])
    assert one.execute("SELECT count(*) FROM t").fetchone() == (250_001,)


MOVES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="now() has moved")


@pytest.mark.parametrize("way", ["transaction", pytest.param("pipeline", marks=MOVES), pytest.param("message", marks=MOVES)])
@pytest.mark.parametrize(
    "mark",
    ["UPDATE assets SET seen = now() WHERE id = 1", "INSERT INTO assets VALUES (1) ON CONFLICT (id) DO UPDATE SET seen = excluded.seen"],
)
def test_a_sweep_keeps_the_rows_that_its_transaction_has_marked(one, mark, way):
    one.execute("CREATE TEMP TABLE assets (id int PRIMARY KEY, seen timestamptz DEFAULT now())")
    one.execute("INSERT INTO assets VALUES (1), (2)")
    sweep = "DELETE FROM assets WHERE seen < now() AND id > %s"
    if way == "message":
        one.execute(f"{mark}; {sweep % 0}")
    else:
        with getattr(one, way)():
            one.execute(mark)
            one.execute(sweep, [0])
    assert one.execute("SELECT id FROM assets WHERE seen < now()").fetchall() == [(1,)]


@pytest.mark.parametrize("insert", STATEMENTS)
def test_each_reading_of_one_message_is_kept(one, insert):
    one.cursor().executemany(insert, [[1], [2], [3]])
    one.execute("; ".join(insert % it for it in (4, 5, 6)))
    assert one.execute("SELECT count(*) FROM t").fetchone() == (6,)


@pytest.mark.parametrize("table, rule", [("staging", ""), ("t", "ON CONFLICT DO NOTHING")])
def test_each_row_of_a_batch_has_its_own_time_without_begin(one, table, rule):
    one.execute(f"CREATE TEMP {STAGING}")
    one.cursor().executemany(f"INSERT INTO {table} (s, v) VALUES ('a', %s) {rule}", [[v] for v in range(5)])
    assert one.execute(f"SELECT count(DISTINCT time) FROM {table}").fetchone() == (5,)


def test_each_reading_that_a_cte_dates_is_kept(one):
    with one.transaction():
        for v in range(2):
            one.execute(f"WITH x AS (SELECT now()) INSERT INTO t VALUES ((TABLE x), 'a', {v}), ((TABLE x), 'b', {v})")
    assert values(one) == [0, 0, 1, 1]


@MOVES
def test_a_sweep_after_two_readings_keeps_the_marked_rows(one):
    one.execute("CREATE TEMP TABLE assets (id int PRIMARY KEY, seen timestamptz); INSERT INTO assets VALUES (1)")
    with contextlib.suppress(errors.UniqueViolation), one.transaction():
        for step in STATEMENTS[0] % 1, "UPDATE assets SET seen = now()", STATEMENTS[0] % 2, "DELETE FROM assets WHERE seen < now()":
            one.execute(step)
    assert one.execute("SELECT id FROM assets").fetchall() == [(1,)]
