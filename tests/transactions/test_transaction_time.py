"""`now()` stands still in a transaction, and a reading that it dates replaces no other in silence."""

import contextlib

import pytest
from psycopg import errors

from harness.steps.transactions import outcome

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


@pytest.fixture(params=["", "WITH (shards = 1)"], ids=["refusing", "replacing"])
def one(shared_cluster, request):
    shared_cluster.sql("DROP TABLE IF EXISTS t, staging CASCADE")
    shared_cluster.sql(f"CREATE TABLE t (time timestamptz DEFAULT now(), s text, v int, PRIMARY KEY (time, s)) {request.param}")
    with contextlib.closing(shared_cluster.connect()) as connection:
        yield connection


def values(connection):
    return [v for (v,) in connection.execute("SELECT v FROM t ORDER BY time, s")]


BY_NOW = [it for it in STATEMENTS if "clock_" not in it]
BY_CLOCK = [it for it in STATEMENTS if "clock_" in it]


def test_now_stands_still_in_a_transaction_and_the_statements_time_does_not(one):
    one.execute("CREATE TEMP TABLE u (k int, at timestamptz DEFAULT now()); INSERT INTO t (s, v) VALUES ('a', 1)")
    times, seen = "SELECT now(), statement_timestamp(), clock_timestamp() FROM t WHERE v = 1", []
    for _ in range(2):
        with one.transaction():
            own = [one.execute(times).fetchone() for _ in range(8)]
            one.execute("INSERT INTO u (k) VALUES (1); INSERT INTO u VALUES (2, current_timestamp)")
            assert one.execute("SELECT count(*) FROM u WHERE at = now()").fetchone() == (2,)
            assert one.execute("SELECT count(*) FROM u WHERE at = timestamptz 'now'").fetchone() == (2,)
        assert [len(set(column)) for column in zip(*own, strict=True)] == [1, 8, 8]
        seen.append(own[0][0])
    assert seen[0] < seen[1] < one.execute(times).fetchone()[0]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"])
@pytest.mark.parametrize(
    "insert",
    [
        *BY_NOW,
        "INSERT INTO t SELECT max(time), 'a', %s FROM clock",
        "INSERT INTO t VALUES ((SELECT time FROM clock), 'a', %s)",
        "WITH x AS (SELECT now()) INSERT INTO t VALUES ((TABLE x), 'a', %s)",
    ],
)
def test_a_second_reading_of_a_series_at_now_is_refused(one, begin, insert):
    one.execute("CREATE OR REPLACE VIEW clock AS SELECT now() AS time")
    one.execute(begin).execute(insert, [0])
    with pytest.raises(errors.UniqueViolation), one.transaction():
        one.execute(insert, [1])
    one.execute(f"COMMIT; {begin}").execute(insert, [2])
    one.execute("COMMIT")
    assert values(one) == [0, 2]


@pytest.mark.parametrize("insert", BY_NOW)
def test_so_is_a_batch_or_a_message_with_two(one, insert):
    with pytest.raises(errors.UniqueViolation):
        one.cursor().executemany(insert, [[1], [2], [3]])
    assert outcome(one, "; ".join(insert % it for it in (4, 5))) == "23505"
    assert values(one) == []


@pytest.mark.parametrize("insert", BY_CLOCK)
def test_each_statement_has_its_own_clock_timestamp(one, insert):
    with one.transaction():
        for v in range(3):
            one.execute(insert, [v])
        one.cursor().executemany(insert, [[v] for v in range(3, 9)])
    one.cursor().executemany(insert, [[9], [10]])
    one.execute("; ".join(insert % it for it in (11, 12)))
    assert values(one) == list(range(13))


@pytest.mark.parametrize(
    "insert",
    [
        "INSERT INTO t (s, v) VALUES ('a', 1), ('a', 2)",
        "INSERT INTO t (s, v) SELECT 'a', generate_series(1, 2)",
        "INSERT INTO t VALUES (clock_timestamp(), 'a', 1), (clock_timestamp(), 'a', 2)",
    ],
)
def test_two_readings_at_one_statements_clock_timestamp_are_both_kept_or_refused(one, insert):
    one.execute("ALTER TABLE t ALTER time SET DEFAULT clock_timestamp()")
    assert (outcome(one, insert), values(one)) in [("23505", []), ("INSERT 0 2", [1, 2])]


def test_a_second_reading_that_is_copied_at_now_is_refused(one):
    def copy(v):
        with one.cursor().copy("COPY t (s, v) FROM STDIN") as stream:
            stream.write_row(["a", v])

    with one.transaction():
        copy(0)
        with pytest.raises(errors.UniqueViolation), one.transaction():
            copy(1)
    assert values(one) == [0]


def test_other_series_and_upserts_have_the_transactions_time(one):
    with one.transaction():
        one.cursor().executemany("INSERT INTO t (s, v) VALUES (%s, 1)", [["a"], ["b"]])
        one.execute("INSERT INTO t VALUES (now(), 'a', 2) ON CONFLICT (time, s) DO UPDATE SET v = excluded.v")
        assert one.execute("SELECT count(*) FROM t WHERE time = now()").fetchone() == (2,)
    assert values(one) == [2, 1]


def test_so_is_one_that_has_now_elsewhere_in_its_key(one):
    one.execute("""DROP TABLE t;
        CREATE TABLE t (time timestamptz, s timestamptz DEFAULT now(), v int, PRIMARY KEY (time, s)) WITH (shards = 1)""")
    assert outcome(one, "; ".join(f"INSERT INTO t (time, v) VALUES ('2026-03-01', {v})" for v in range(2))) == "23505"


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
@pytest.mark.parametrize("insert", BY_NOW)
def test_readings_that_a_staging_table_has_dated_alike_are_refused(one, insert, between):
    one.execute(f"BEGIN; CREATE TEMP {STAGING}")
    one.cursor().executemany(insert.replace("INTO t", "INTO staging"), [[0], [1], [2]])
    one.execute(between)
    with pytest.raises(errors.UniqueViolation):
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
    with pytest.raises(errors.UniqueViolation):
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
    assert values(one) == []


def test_no_reading_lies_in_its_transactions_future(one):
    with one.transaction():
        one.cursor().executemany("INSERT INTO t (s, v) VALUES (%s, 1)", [["a"], ["b"], ["c"]])
        assert one.execute("SELECT count(*) FROM t WHERE time <= now()").fetchone() == (3,)


MANY = "FROM generate_series(1, 250000) i"
OLD = "timestamptz '2026-03-01' + i * interval '1 ms'"


@pytest.mark.parametrize(
    "steps",
    [
        [f"INSERT INTO t SELECT {OLD}, '{s}', 1 {MANY} WHERE {OLD} < now()" for s in "ab"],
        [f"INSERT INTO t SELECT {OLD}, 'a', 1 FROM generate_series(1, 2) i WHERE {OLD} < now()"] * 2,
        [f"INSERT INTO t SELECT now() - i * interval '1 us', '{s}', 1 {MANY}" for s in "ab"],
        [STATEMENTS[0] % 1, "DELETE FROM t WHERE s = 'a'", STATEMENTS[0] % 2],
        [
            "INSERT INTO t VALUES (now(), 'b', 1); DELETE FROM t WHERE s = 'b'; SAVEPOINT p",
            *[STATEMENTS[0] % 1, "ROLLBACK TO p", STATEMENTS[0] % 2],
        ],
    ],
    ids=["many stored times", "stored times again", "many dated rows", "deleted", "rolled back"],
)
def test_now_does_not_move_and_refuses_no_reading_that_replaces_none(one, steps):
    with one.transaction():
        began = one.execute("SELECT now()").fetchone()
        for step in steps:
            one.execute(step)
        assert one.execute("SELECT now()").fetchone() == began


def test_the_last_of_many_dated_readings_is_not_replaced_either(one):
    with one.transaction():
        one.execute(f"INSERT INTO t SELECT now() - (250000 - i) * interval '1 s', 'a', 1 {MANY}")
        with pytest.raises(errors.UniqueViolation), one.transaction():
            one.execute(STATEMENTS[0], [2])
    assert one.execute("SELECT count(*), sum(v) FROM t").fetchone() == (250_000, 250_000)


@pytest.mark.parametrize("way", ["transaction", "pipeline", "message"])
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


@pytest.mark.parametrize("table, rule, count", [("staging", "", 5), ("t", "ON CONFLICT DO NOTHING", 1)])
def test_the_rows_of_a_batch_have_one_time_without_begin(one, table, rule, count):
    one.execute(f"CREATE TEMP {STAGING}")
    one.cursor().executemany(f"INSERT INTO {table} (s, v) VALUES ('a', %s) {rule}", [[v] for v in range(5)])
    assert one.execute(f"SELECT count(*), count(DISTINCT time) FROM {table}").fetchone() == (count, 1)


def test_a_sweep_after_two_readings_keeps_the_marked_rows(one):
    one.execute("CREATE TEMP TABLE assets (id int PRIMARY KEY, seen timestamptz); INSERT INTO assets VALUES (1)")
    with contextlib.suppress(errors.UniqueViolation), one.transaction():
        for step in STATEMENTS[0] % 1, "UPDATE assets SET seen = now()", STATEMENTS[0] % 2, "DELETE FROM assets WHERE seen < now()":
            one.execute(step)
    assert one.execute("SELECT id FROM assets").fetchall() == [(1,)]


COMPUTED = ["now() - interval '1.5 s'", "date_trunc('second', now())", "date_trunc('minute', localtimestamp)"]
# Each is a set-up, and steps of which the last writes the reading with the value {v}.
WAYS = {
    "values": ("", "INSERT INTO t VALUES ({time}, 'a', {v})"),
    "query": ("", "INSERT INTO t SELECT {time}, 'a', {v}"),
    "default": ("ALTER TABLE t ALTER time SET DEFAULT {time}", "INSERT INTO t (s, v) VALUES ('a', {v})"),
    "view": ("CREATE TEMP VIEW clock AS SELECT {time} AS at", "INSERT INTO t SELECT at, 'a', {v} FROM clock"),
    "view in values": ("CREATE TEMP VIEW clock AS SELECT {time} AS at", "INSERT INTO t VALUES ((SELECT at FROM clock), 'a', {v})"),
    "argument": ("PREPARE p (timestamptz, int) AS INSERT INTO t VALUES ($1, 'a', $2)", "EXECUTE p({time}, {v})"),
    "staged": (f"CREATE TEMP {STAGING}", "INSERT INTO staging (time, s, v) VALUES ({time}, 'a', {v}); " + COPY_ON + " WHERE v = {v}"),
    "updated": (
        f"CREATE TEMP {STAGING}; INSERT INTO staging (time, s, v) VALUES (NULL, 'a', 0), (NULL, 'a', 1)",
        "UPDATE staging SET time = {time} WHERE v = {v}; " + COPY_ON + " WHERE v = {v}",
    ),
    "new table": ("", "CREATE TEMP TABLE made{v} AS SELECT {time} AS at; INSERT INTO t SELECT at, 'a', {v} FROM made{v}"),
}


@pytest.mark.parametrize("one", ["WITH (shards = 1)"], indirect=True)
@pytest.mark.parametrize("time", COMPUTED)
@pytest.mark.parametrize("way", WAYS)
def test_a_second_reading_at_a_time_that_is_computed_from_now_is_refused_too(one, way, time):
    set_up, steps = WAYS[way]
    one.execute(f"SET TIME ZONE 'Asia/Kolkata'; {set_up.format(time=time)}")
    with one.transaction():
        one.execute(steps.format(time=time, v=0))
        with pytest.raises(errors.UniqueViolation), one.transaction():
            one.execute(steps.format(time=time, v=1))
    assert values(one) == [0]


@pytest.mark.parametrize("one", ["WITH (shards = 1)"], indirect=True)
@pytest.mark.parametrize("time", COMPUTED)
def test_a_lone_query_that_gives_two_readings_one_computed_time_is_refused(one, time):
    insert = f"INSERT INTO t SELECT {time}, 'a', v FROM (VALUES (0), ({{}})) AS readings (v) ORDER BY v"
    with pytest.raises(errors.UniqueViolation):
        one.execute(insert.format(1))
    assert values(one) == []
    one.execute(insert.format(0))
    assert values(one) == [0]


@pytest.mark.parametrize("one", ["WITH (shards = 1)"], indirect=True)
def test_a_transaction_that_reads_the_clock_for_something_else_corrects_its_readings(one):
    with one.transaction():
        one.execute("INSERT INTO t VALUES (date_trunc('second', now()), 'b', 9), ('2026-03-01Z', 'a', 0)")
        for _ in range(2):
            one.execute("INSERT INTO t SELECT time, s, v + 1 FROM t WHERE time < now() - interval '1 hour'")
    assert values(one) == [2, 9]


@pytest.mark.parametrize("one", ["WITH (shards = 1)"], indirect=True)
def test_a_second_reading_at_now_is_refused_although_a_tag_was_added_in_between(one, shared_cluster):
    with one.transaction():
        one.execute(STATEMENTS[1] % 0)
        shared_cluster.sql("ALTER TABLE t ADD phase text PRIMARY KEY")
        with pytest.raises(errors.UniqueViolation), one.transaction():
            one.execute(STATEMENTS[1] % 1)
    assert values(one) == [0]


# Each leaves the reading 0 of the series 'a' at {time}, in a table that has had it at an old time.
FIRST_READINGS = {
    "moved in time": "UPDATE t SET time = {time}",
    "moved to the series": "DELETE FROM t; INSERT INTO t VALUES ({time}, 'b', 0); UPDATE t SET s = 'a'",
    "upserted": "DELETE FROM t; INSERT INTO t VALUES ({time}, 'a', 0) ON CONFLICT (time, s) DO UPDATE SET v = excluded.v",
    "inserted unless there": "DELETE FROM t; INSERT INTO t SELECT {time}, 'a', 0 ON CONFLICT DO NOTHING",
    "copied for a key": """DROP TABLE t; CREATE TABLE t (time timestamptz, s text, v int); INSERT INTO t VALUES ({time}, 'a', 0);
        ALTER TABLE t ADD PRIMARY KEY (time, s); ALTER TABLE t SET (on_duplicate = 'replace')""",
}


@pytest.mark.parametrize("one", ["WITH (shards = 1)"], indirect=True)
@pytest.mark.parametrize("time", ["now()", "date_trunc('second', now())"])
@pytest.mark.parametrize("way", FIRST_READINGS)
def test_a_reading_at_now_is_not_replaced_however_it_has_got_there(one, way, time):
    one.execute("INSERT INTO t VALUES ('2026-03-01Z', 'a', 0)")
    with one.transaction():
        one.execute(FIRST_READINGS[way].format(time=time))
        with pytest.raises(errors.UniqueViolation), one.transaction():
            one.execute(f"INSERT INTO t VALUES ({time}, 'a', 1)")
        one.execute(f"INSERT INTO t VALUES ({time}, 'a', 0), ({time}, 'c', 2)")
    assert values(one) == [0, 2]
