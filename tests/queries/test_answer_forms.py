"""Answers keep their types, digits, nulls and order."""

from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pytest

from harness import flight

TABLES = """
CREATE TEMP TABLE scada (n int PRIMARY KEY, turbine text, kw float8);
INSERT INTO scada VALUES (1, 'T1', 5), (2, 'T1', 7), (3, 'T2', NULL), (4, 'T3', 1);
CREATE TEMP TABLE curves (model text PRIMARY KEY, kw float8[]);
INSERT INTO curves VALUES ('V90', '{0, 500, 2000, 1800, 0}'), ('V91', '{3, 1, 2}'), ('V92', '{3, 1, 2}');
CREATE TEMP TABLE prices (price numeric(6, 2), code varchar(3), seen timestamptz(0), at time(1));
"""


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in ours, theirs:
            connection.execute(TABLES)
        yield ours, theirs


def outcome(connection, sql, parameters=None):
    try:
        return connection.execute(sql, parameters).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("call", ["lag(kw, {})", "lead(kw, {}, 0)", "lag(kw, {}, n)", "nth_value(kw, {})"])
@pytest.mark.parametrize("number", ["%s", "%s::int", "(SELECT n FROM scada WHERE n = %s)"])
def test_the_number_of_a_window_function_may_be_a_parameter_and_null(both, call, number):
    sql = f"SELECT {call.format(number)} OVER (ORDER BY n) FROM scada ORDER BY n"
    for value in 2, 1, None, 2:
        ours, theirs = (it.execute(sql, [value]).fetchall() for it in both)
        assert ours == theirs, value


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT percentile_cont(ARRAY[0.5, 0.75]) WITHIN GROUP (ORDER BY kw) FROM scada GROUP BY turbine ORDER BY turbine",
        "SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY turbine) FROM scada WHERE n > 9",
        "SELECT array_agg(x / 2) FROM (SELECT unnest(kw) AS x FROM curves WHERE model = 'V90') points",
        "SELECT * FROM (SELECT unnest(kw), count(*) FROM curves GROUP BY 1) counts ORDER BY 1",
        "SELECT unnest(kw) FROM curves WHERE model = 'V90' OFFSET 2 LIMIT 1",
        "SELECT ARRAY(SELECT unnest(kw) FROM curves WHERE model > 'V90')",
        "SELECT lag(x) OVER () FROM (SELECT unnest(kw) x FROM (SELECT kw FROM curves WHERE model = 'V90') c) points",
        "SELECT array_agg(x) FROM (SELECT unnest(array_agg(kw ORDER BY n)) x FROM scada) points",
        "SELECT array_agg(x) FROM (SELECT generate_series(n, 1, -1) x FROM scada JOIN curves ON n = 4 AND model = 'V90') s",
        "SELECT ARRAY(SELECT unnest(kw) FROM curves WHERE model = 'V9' || n) FROM scada ORDER BY n",
    ],
)
def test_arrays_and_their_elements_are_as_in_postgres(both, sql):
    ours, theirs = (it.execute(sql).fetchall() for it in both)
    assert ours == theirs


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(1e308::float8) FROM scada",
        "SELECT sum(-3e38::real) FROM scada",
        "SELECT sum(1e308::float8) OVER (ORDER BY n) FROM scada",
        "SELECT sum(3e38::real) OVER (ORDER BY n) FROM scada",
        "SELECT sum(x) FROM (VALUES (1e308::float8), ('Infinity')) v (x)",
        "SELECT sum(x) FROM (VALUES (3e38::real), ('-Infinity')) v (x)",
        "SELECT * FROM curves WHERE model = $1",
        "EXPLAIN SELECT * FROM curves WHERE model = $1",
    ],
)
def test_a_query_fails_where_postgres_does(both, sql):
    ours, theirs = (outcome(it, sql) for it in both)
    assert ours == theirs


@pytest.mark.parametrize(
    "query",
    [
        "TABLE prices",
        "SELECT -price AS a, price + 1 AS b, upper(code), price::numeric(9, 1) AS c, 'a'::varchar(7), 1::numeric(3) FROM prices",
        "WITH p AS (SELECT DISTINCT price, code FROM prices) SELECT price, code, max(n) FROM p, scada GROUP BY 1, 2",
        "SELECT price, price AS other FROM prices UNION ALL SELECT price, 1.234 FROM prices",
        # With data, PostgreSQL 18 takes the left side's from its plan. Its earlier releases do not.
        "SELECT price, code FROM prices EXCEPT SELECT price::numeric(9, 4), code FROM prices WITH NO DATA",
        "SELECT price, code FROM prices INTERSECT ALL SELECT price + 1, code FROM prices WITH NO DATA",
        "SELECT price FROM prices EXCEPT (SELECT price FROM prices INTERSECT SELECT 1.234) WITH NO DATA",
        "WITH p AS (TABLE prices) SELECT * FROM p, (SELECT price AS o FROM p EXCEPT SELECT 1.234) q WITH NO DATA",
        "SELECT max(price), (SELECT code FROM prices) FROM prices",
        "SELECT price::numeric, code::text, seen::timestamptz FROM prices",
    ],
)
@pytest.mark.parametrize("waiting", ["", "DELETE FROM prices WHERE price = 1;"])
def test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns(both, query, waiting):
    def types(connection):
        connection.execute("TRUNCATE prices; INSERT INTO prices VALUES (1)")
        connection.execute(f"DROP TABLE IF EXISTS more; {waiting} CREATE TEMP TABLE more AS {query}")
        shown = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'more'::regclass"
        return connection.execute(f"{shown} AND attnum > 0 ORDER BY attnum").fetchall()

    ours, theirs = map(types, both)
    assert ours == theirs


def test_flight_changes_no_exact_numeric(shared_cluster):
    long = Decimal("1234567890123.456789")
    shared_cluster.sql("CREATE TABLE meters (kwh numeric(20, 6), wide numeric(50, 6), free numeric, price numeric(6, 2))")
    shared_cluster.sql(f"INSERT INTO meters VALUES ({long}, {long}, {long}, 0.1), (NULL, NULL, NULL, 'NaN')")
    with flight.connect(shared_cluster.node(1)) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT kwh, wide, price, price / 3, avg(free) OVER () FROM meters ORDER BY kwh")
        first, second = cursor.fetchall()
        assert first == (long, long, 0.1, 1 / 30, float(long))
        assert repr(second[:3]) == "(None, None, nan)"
        for inexact in "free", "sum(kwh)", "ARRAY[kwh]", "9007199254740993.0", "1e400":
            with pytest.raises((adbc.Error, OSError, ValueError), match="22003"):
                cursor.execute(f"SELECT {inexact} FROM meters")
                cursor.fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT oprkind, oprright, oprresult FROM pg_operator WHERE oprname = '-' AND oprleft = 'date'::regtype",
        "SELECT casttarget, castcontext FROM pg_cast WHERE castsource = 23 AND casttarget IN (16, 20, 21, 25, 701, 1082)",
        """SELECT proname, prokind, aggkind, prorettype FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid
            WHERE proname IN ('sum', 'bool_or', 'mode') AND prorettype <> 790""",
        "SELECT conname, conindid::regclass::text FROM pg_constraint WHERE conrelid = 'named'::regclass AND contype = 'p'",
        "INSERT INTO named VALUES (1) ON CONFLICT ON CONSTRAINT own DO NOTHING",
    ],
)
def test_the_catalog_lists_what_postgres_does(both, sql):
    def answer(connection):
        connection.execute("CREATE TEMP TABLE IF NOT EXISTS named (id int, CONSTRAINT own PRIMARY KEY (id))")
        cursor = connection.execute(sql)
        return sorted(cursor) if cursor.description else cursor.statusmessage

    ours, theirs = map(answer, both)
    assert ours and ours == theirs


@pytest.mark.parametrize("third", ["Europe/Berlin", "+02:00", "UTC", "2026-01-01 06:00Z"])
@pytest.mark.parametrize("prepare", [False, True])
def test_a_buckets_zone_may_be_a_parameter_without_a_type(both, third, prepare):
    sql = "SELECT time_bucket('1 day', timestamptz '2026-03-01 23:30Z', {})"
    expected = both[0].execute(sql.format(f"'{third}'")).fetchall()
    assert both[0].execute(sql.format("%s"), [third], prepare=prepare).fetchall() == expected


@pytest.mark.parametrize("type", ["timestamp", "date"])
@pytest.mark.parametrize("prepare", [False, True])
def test_so_may_that_of_a_timestamp_without_a_zone(both, type, prepare):
    sql = f"SELECT time_bucket('2 days', {type} '2026-03-01', {{}})"
    for third in ["Europe/Berlin", "2026-01-01"] * 3:
        expected = both[0].execute(sql.format(f"'{third}'")).fetchall()
        assert both[0].execute(sql.format("%s"), [third], prepare=prepare, binary=True).fetchall() == expected


@pytest.mark.parametrize("type", ["timestamptz", "timestamp", "date"])
def test_so_may_one_of_execute(both, type):
    sql = f"SELECT time_bucket('1 day', {type} '2026-03-01 23:30Z', {{}})"
    both[0].execute(f"PREPARE of_{type} AS {sql.format('$1')}")
    for third in "'Europe/Berlin'", "'2026-01-01'" if type == "date" else "'2026-01-01 06:00Z'":
        assert both[0].execute(f"EXECUTE of_{type} ({third})").fetchall() == both[0].execute(sql.format(third)).fetchall()


@pytest.mark.parametrize(
    "type",
    ["timestamp", pytest.param("date", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no date holds it"))],
)
def test_so_may_one_of_a_statement_that_has_been_described(both, type):
    connection, name = both[0].pgconn, f"described_{type}".encode()
    sql = f"SELECT n, time_bucket('1 day', {type} '2026-03-01', $1), n FROM scada WHERE n < $2 ORDER BY n DESC -- two"
    connection.prepare(name, sql.encode())
    described = connection.describe_prepared(name)
    answer = connection.exec_prepared(name, [b"Europe/Berlin", b"3"])
    rows = [[answer.get_value(row, at) for at in range(3)] for row in range(answer.ntuples)]
    assert rows == [[n, b"2026-02-28 23:00:00", n] for n in (b"2", b"1")]
    assert answer.ftype(1) == described.ftype(1)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n FROM (VALUES (0), (2)) v(n) WHERE n <> 0 AND (SELECT max(4 / g) FROM generate_series(0, 4) g WHERE g = n) > 0",
        "SELECT (SELECT sum(1 / (kw - 1)) FROM scada WHERE turbine = o.turbine) FROM scada o WHERE n < 4 ORDER BY n",
        "SELECT (SELECT replace(turbine, 'T1', '1')::int FROM scada WHERE n = k) FROM (VALUES (1), (9), (NULL)) v(k)",
        "SELECT (SELECT 1 / (kw - 1) FROM scada WHERE turbine = t ORDER BY n LIMIT 1) FROM (VALUES ('T1'), ('T2')) v(t)",
        "SELECT ARRAY(SELECT 6 / (n - 4) FROM scada WHERE turbine = t ORDER BY n) FROM (VALUES ('T1'), ('T9')) v(t)",
        "SELECT (SELECT count(6 / (n - 4)) FROM scada WHERE turbine = o.turbine) FROM scada o GROUP BY turbine HAVING count(*) > 1",
    ],
)
def test_a_subquery_does_not_fail_for_rows_that_nobody_asks_for(both, sql):
    ours, theirs = (it.execute(sql).fetchall() for it in both)
    assert ours == theirs


def test_so_may_that_of_filled_buckets(both):
    sql = """SELECT time_bucket_gapfill('1 day', t, {}), count(*) FROM (VALUES (timestamptz '2026-03-01 23:30Z')) v(t)
        WHERE t >= '2026-03-01Z' AND t < '2026-03-04Z' GROUP BY 1 ORDER BY 1"""
    expected = both[0].execute(sql.format("'Asia/Tokyo'")).fetchall()
    assert both[0].execute(sql.format("%s"), ["Asia/Tokyo"]).fetchall() == expected


@pytest.mark.parametrize("sql", ["SELECT now() > %s", "SELECT %s::timestamptz", "UPDATE prices SET seen = %s"])
def test_but_a_zone_is_no_time(both, sql):
    assert [outcome(it, sql, ["UTC"]) for it in both] == ["22007"] * 2


def test_unnest_over_a_view_copies_no_long_text(up):
    cluster = up(1, query_memory="64MiB")
    cluster.sql("""CREATE TABLE t AS SELECT repeat(md5(i::text), 1000) AS x, ARRAY(SELECT generate_series(1, 100)) AS a
        FROM generate_series(1, 200) i; CREATE VIEW v AS TABLE t""")
    assert cluster.sql("SELECT length(x), unnest(a) FROM v") == [(32000, n) for n in range(1, 101)] * 200


def test_a_computed_limit_may_be_zero(up):
    cluster = up(1)
    cluster.sql("CREATE TABLE scores (id int PRIMARY KEY, score int); INSERT INTO scores VALUES (1, 1), (2, 2)")
    for _ in range(3):
        assert cluster.sql("SELECT id FROM scores ORDER BY score DESC LIMIT (SELECT count(*) / 100 FROM scores)") == []


def test_a_join_that_carries_long_texts_is_divided_until_it_fits(up):
    cluster = up(1, query_memory="64MiB")
    cluster.sql("CREATE TABLE alarms AS SELECT id, repeat(md5(id::text), 8) AS note FROM generate_series(1, 300000) id")
    assert cluster.value("SELECT count(*) FROM alarms a JOIN alarms b ON b.id = a.id + 1 AND b.note <> a.note") == 299_999


@pytest.mark.parametrize(
    "form",
    [
        "extract(hour FROM {} + n * interval '1 hour')",
        "{} - n * interval '1 day'",
        "extract(hour FROM CASE WHEN n > 1 THEN {} END)",
        "CASE WHEN n > 1 THEN {} END",
        "coalesce(CASE WHEN n > 1 THEN {} END, '2027-01-01'::date + n)::text",
        "nullif({}, '2026-01-01'::date + n)::text",
        "concat({}, n)",
        "format('%s %s', {} + interval '0', n)",
        "concat({}, n) LIKE '%+01%'",
        "max({}) OVER ()",
        "max({} + interval '1 hour') OVER ()::text",
        "lag({}) OVER (ORDER BY n)",
        "(SELECT {})::text",
    ],
)
def test_times_with_and_without_a_zone_are_computed_apart(both, form):
    columns = ", ".join(form.format(f"{type} '2026-01-01 00:00Z'") for type in ["timestamptz", "timestamp"])

    def answer(connection):
        with connection.transaction(force_rollback=True):
            connection.execute("SET LOCAL TIME ZONE 'Europe/Berlin'")
            return outcome(connection, f"SELECT {columns} FROM generate_series(1, 2) n ORDER BY n")

    ours, theirs = map(answer, both)
    assert ours == theirs


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {0}, {1}, count(*) FROM scada GROUP BY 1, 2",
        "SELECT DISTINCT {0}, {1} FROM scada",
        "SELECT CASE WHEN n > 1 THEN {0} END, CASE WHEN n > 1 THEN {1} END FROM scada GROUP BY 1, 2 ORDER BY 1",
        "SELECT max({0})::text, max({1})::text FROM scada",
        "SELECT turbine, array_agg({0}), array_agg({1}) FROM scada GROUP BY 1 ORDER BY 1",
        "SELECT concat(a, n), concat(b, n) FROM (SELECT {0} AS a, {1} AS b, n FROM scada) s ORDER BY n",
    ],
)
def test_times_with_and_without_a_zone_are_grouped_and_aggregated_apart(both, sql):
    sql = sql.format("timestamptz '2026-01-01 00:00Z'", "timestamp '2026-01-01 00:00'")
    ours, theirs = (it.execute(sql).fetchall() for it in both)
    assert ours == theirs


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT array_agg(kw) FROM curves",
        "SELECT array_agg(ARRAY[n, 1]) OVER () FROM scada",
        "SELECT (array_agg(kw))[1] FROM curves",
        "SELECT ARRAY(SELECT kw FROM curves)",
        "SELECT ARRAY[kw, kw] FROM curves",
    ],
)
def test_an_array_of_arrays_is_refused(both, sql):
    assert outcome(both[0], sql) == "0A000"
