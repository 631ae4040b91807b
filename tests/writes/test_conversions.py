"""A value is stored as it was sent, or refused, whatever its client has made of it on the way."""

import contextlib
import itertools
import signal
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pyarrow as pa
import pytest

from harness import flight, programs, releases, wait_until
from harness.clients import Refused, User
from harness.steps.collectors import send
from harness.steps.conversions import post

NOON = 1767268800 * 10**9
_names = (f"converted_{n}" for n in itertools.count())


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


def table_of(node, type):
    node.sql(f"CREATE TABLE {(table := next(_names))} (id int PRIMARY KEY, v {type})")
    return table


def texts(node, table):
    return [text for (text,) in node.sql(f"SELECT v::text FROM {table} ORDER BY id")]


def by_jdbc(node, statements):
    url = f"jdbc:arrow-flight-sql://127.0.0.1:{node.flight_port}?useEncryption=false&user=trefoil&password="
    return programs.java("FlightSetters.java", url, *itertools.chain(*statements), **programs.FLIGHT_JDBC).splitlines()


def test_flight_jdbc_stores_what_was_set_or_is_refused(node):
    cases = [
        ("numeric(20, 6)", "decimal", "12345678901.234567", "refused"),
        ("numeric(20, 6)", "decimal", "100000000000.000001", "refused"),
        ("numeric(20, 6)", "decimal", "123456789.234567", "123456789.234567"),
        ("numeric(20, 6)", "long", "1000000000", "1000000000.000000"),
        ("numeric(20, 0)", "long", "1772323200000001", "1772323200000001"),
        ("numeric(20, 0)", "long", "9007199254740993", "refused"),
        ("numeric(38, 18)", "decimal", "12.1", "12.100000000000000000"),
        ("numeric(6, 2)", "double", "0.3333333333333333", "0.33"),
        ("numeric(6, 2)", "null", "", None),
        ("numeric", "decimal", "0.1234567890123456", "refused"),
        ("numeric", "decimal", "1200.25", "1200.25"),
        ("smallint", "long", "70000", "refused"),
        ("smallint", "long", "-32768", "-32768"),
        ("integer", "long", "4294967297", "refused"),
        ("integer", "double", "1.5", "refused"),
        ("bigint", "long", "9007199254740993", "9007199254740993"),
        ("real", "double", "1e39", "refused"),
        ("real", "double", "0.1", "0.1"),
        ("time", "time", "12:34:56", "12:34:56"),
    ]
    node.sql(f"CREATE TABLE setters (id int PRIMARY KEY, {', '.join(f'c{n} {it[0]}' for n, it in enumerate(cases))})")
    said = by_jdbc(node, [(f"INSERT INTO setters (id, c{n}) VALUES ({n}, ?)", *it[1:3]) for n, it in enumerate(cases)])
    for n, (*case, stored) in enumerate(cases):
        expected = ("refused", []) if stored == "refused" else ("saved 1", [(stored,)])
        assert (said[n], node.sql(f"SELECT c{n}::text FROM setters WHERE id = {n}")) == expected, case


def test_flight_jdbc_compares_with_what_was_set_or_is_refused(node):
    node.sql("CREATE TABLE meters (id smallint PRIMARY KEY, kwh numeric(20, 6))")
    node.sql("INSERT INTO meters VALUES (4464, 12345678901.2346), (1, 0.1)")
    cases = {
        ("SELECT id FROM meters WHERE id = ?", "long", "70000"): "no row",
        ("SELECT min(id) FROM meters WHERE id >= ?", "double", "1.5"): "4464",
        ("SELECT id FROM meters WHERE kwh = ?", "decimal", "12345678901.234567"): "refused",
        ("SELECT id FROM meters WHERE kwh = ?", "decimal", "0.1"): "1",
        ("SELECT id FROM meters WHERE kwh = ?::text::numeric", "text", "12345678901.234600"): "4464",
        ("SELECT id FROM meters WHERE kwh::real = ?", "decimal", "0.1"): "1",
        ("SELECT id FROM meters WHERE kwh > ?", "double", str(0.1 + 0.2)): "4464",
        ("UPDATE meters SET kwh = kwh + ? WHERE id = 1", "double", str(0.1 + 0.2)): "saved 1",
        ("SELECT left('turbine', ?)", "long", "3"): "tur",
        ("UPDATE meters SET kwh = ? WHERE id = 1", "double", "0.3333333333333333"): "saved 1",
    }
    assert by_jdbc(node, cases) == list(cases.values())


def test_a_prepared_insert_by_flight_ends_at_its_time_out(cluster):
    node, table = cluster.node(1), table_of(cluster.node(1), "int")
    # A write that needs a new partition would fail at once.
    node.sql(f"INSERT INTO {table} VALUES (0, 0)")
    options = {"adbc.flight.sql.rpc.call_header.statement_timeout": "2s"}

    def rows():
        yield pa.record_batch({"id": [1]})
        # The row has long been checked when so much more has been taken in.
        yield from [pa.record_batch({"id": pa.array([], pa.int64())})] * 20_000
        for other in 2, 3:
            pauses.enter_context(cluster.node(other).paused())

    with adbc.connect(f"grpc://127.0.0.1:{node.flight_port}", options, autocommit=True) as connection:
        with contextlib.ExitStack() as pauses, pytest.raises(adbc.Error, match="statement timeout"):
            reader = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), rows())
            with connection.cursor() as cursor:
                cursor.executemany(f"INSERT INTO {table} VALUES (?, 1)", reader)


@pytest.mark.parametrize(
    "type, array, stored",
    [
        ("varchar(9)", pa.array(["a", None]).dictionary_encode(null_encoding="encode"), ["a", None]),
        ("bytea", pa.array(["a", None]).dictionary_encode(null_encoding="encode"), ["\\x61", None]),
        ("text[]", pa.ListArray.from_arrays([0, 2], pa.array(["a", None]).dictionary_encode("encode")), ["{a,NULL}"]),
        ("bytea", pa.array([b"abc", None], pa.large_binary()), ["\\x616263", None]),
        ("bytea", pa.array([b"abc"], pa.large_binary()).dictionary_encode(), ["\\x616263"]),
        ("varchar(9)", pa.array([b"abc"], pa.large_binary()), ["\\x616263"]),
        ("numeric", pa.array([b"abc"], pa.large_binary()), "42804"),
        ("numeric", pa.array([4_000_000_000], pa.uint32()), ["4000000000"]),
        ("bigint[]", pa.array([[4_000_000_000]], pa.large_list(pa.uint32())), ["{4000000000}"]),
        ("integer[]", pa.array([[4_000_000_000]], pa.list_(pa.uint32())), "22003"),
        ("time", pa.array([90_000_000_000], pa.time64("us")), "22008"),
        ("date[]", pa.array([[-(10**9)]], pa.list_(pa.date32())), "22008"),
        ("timestamp[]", pa.array([[-(2**62)]], pa.list_(pa.timestamp("us"))), "22008"),
    ],
)
def test_an_ingest_reads_arrows_types_as_their_client_means_them(node, type, array, stored):
    table, rows = table_of(node, type), pa.table({"id": range(len(array)), "v": array})
    if isinstance(stored, str):
        with pytest.raises(adbc.Error, match=stored):
            flight.ingest(node, table, rows)
    else:
        flight.ingest(node, table, rows)
    assert texts(node, table) == ([] if isinstance(stored, str) else stored)


@pytest.mark.parametrize("value", [True, None])
def test_an_ingest_takes_rows_of_less_than_a_byte(node, value):
    node.sql(f"CREATE TABLE {(table := next(_names))} (ok bool)")
    flight.ingest(node, table, pa.table({"ok": [value] * 1000}))
    assert node.sql(f"TABLE {table}") == [(value,)] * 1000


def test_an_ingest_goes_by_the_search_path(node):
    node.sql("CREATE SCHEMA work; CREATE TABLE work.twin (n int); CREATE TABLE twin (n int)")
    options = {"adbc.flight.sql.rpc.call_header.search_path": "work"}
    with adbc.connect(f"grpc://127.0.0.1:{node.flight_port}", options, autocommit=True) as it, it.cursor() as cursor:
        cursor.adbc_ingest("twin", pa.table({"n": [1]}), mode="append")
        cursor.adbc_ingest("twin", pa.table({"n": [2]}), mode="append", db_schema_name="public")
    assert (node.sql("TABLE work.twin"), node.sql("TABLE twin")) == ([(1,)], [(2,)])


def copied(server, options, data):
    with server.connect() as connection:
        connection.execute("CREATE TEMP TABLE notes (note text)")
        with connection.cursor().copy(f"COPY notes FROM STDIN {options}") as copy:
            copy.write(data)
        return sorted(connection.execute("SELECT note FROM notes").fetchall())


@pytest.mark.parametrize("options, data", [("CSV", b"a\rb\rc"), ("CSV", b'"a"\r"b"'), ("", b"a\rb\r"), ("", b"\\N\rb")])
def test_copy_refuses_lines_that_end_in_cr_alone(node, options, data):
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="CR alone"):
        copied(node, options, data)


@pytest.mark.parametrize("options, data", [("CSV", b'"a\rb"\r\n"c\r"\r\n'), ("", b"a\\\r\n"), ("", b"a\\\\\r\nb\\\rc\r\n")])
def test_copy_keeps_a_cr_that_is_quoted_or_escaped(node, postgres, options, data):
    assert copied(node, options, data) == copied(postgres, options, data)


@pytest.mark.parametrize("encoding", ["LATIN1", "ISO_8859_1", "LATIN2", "LATIN5", "LATIN9", "KOI8R", "KOI8U", "WIN1256"])
def test_copy_reads_every_byte_of_an_encoding_as_postgres_does(node, postgres, encoding):
    options, data = f"(ENCODING '{encoding}')", bytes(range(128, 256)) + b"\n"
    assert copied(node, options, data) == copied(postgres, options, data)


def test_a_byte_order_mark_is_no_part_of_a_measurement(node):
    assert post(node, f"\ufeffmarked v=1 {NOON}\n\ufeffmarked v=2 {NOON + 1000}") == 204
    assert node.sql("SELECT v FROM marked ORDER BY time") == [(1,), (2,)]


def test_a_new_field_keeps_both_a_long_integer_and_a_fraction(node):
    assert post(node, f"mixed v=9007199254740993i,w=1i {NOON}\nmixed v=2.5,w=2.5 {NOON + 1000}") == 204
    rows = list(map(tuple, node.sql("SELECT v, w FROM mixed ORDER BY time")))
    assert repr(rows) == repr([(Decimal(9007199254740993), 1.0), (Decimal("2.5"), 2.5)])


def test_values_that_the_previous_release_saved_out_of_range_can_be_found_and_mended(up):
    with releases.of_format_15():
        node = up(1).node(1)
    node.sql("CREATE TABLE alarms (id int, codes smallint[], took interval)")
    node.sql("INSERT INTO alarms VALUES (1, '{1}', '1 hour'), (2, ARRAY[3, 40000], '3000000 hours')")
    node.kill(signal.SIGTERM)
    node.start()
    wait_until(lambda: node.sql("SELECT id FROM alarms"), "it serves the table")
    assert node.sql("SELECT codes::text, took::text FROM alarms WHERE id = 2") == [("{3,40000}", "3000000:00:00")]
    node.sql("UPDATE alarms SET codes = NULL WHERE 32767 < ANY (codes::text::int[])")
    node.sql("UPDATE alarms SET took = NULL WHERE took::text ~ '[0-9]{7}:'")
    assert node.sql("SELECT codes, took IS NULL FROM alarms ORDER BY id") == [([1], False), (None, True)]


def with_types(connection, sql, values=(), oid=0):
    """The SQLSTATE of a statement whose parameters are declared to have one type, if it fails."""
    result = connection.pgconn.exec_params(sql.encode(), [it.encode() for it in values], [oid] * len(values))
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)


@pytest.mark.parametrize("key", ["at", "day, at"])
@pytest.mark.parametrize("cell", ["{}", "{}::timestamp", "CAST({} AS timestamptz)"])
@pytest.mark.parametrize("way", ["literal", "timestamp", "text", "execute"])
def test_no_spelling_of_a_time_merges_two_readings_in_a_microsecond(node, key, cell, way):
    with node.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE fine (day timestamptz, at timestamptz, v int, PRIMARY KEY ({key}))")

        def insert(n):
            time, sql = f"2026-01-01 12:00:00.000000{n}00", f"INSERT INTO fine VALUES ('2026-01-01', {cell}, {n})"
            if way == "literal":
                return with_types(connection, sql.format(f"'{time}'"))
            if way == "execute":
                connection.execute(f"DEALLOCATE ALL; PREPARE it AS {sql.format('$1')}")
                return with_types(connection, f"EXECUTE it('{time}')")
            return with_types(connection, sql.format("$1"), [time], {"timestamp": 1114, "text": 25}[way])

        assert [insert(1), insert(3), insert(1)] == [None, b"22000", None]
        assert connection.execute("SELECT v FROM fine").fetchall() == [(1,)]


def test_an_ingest_merges_no_rows_by_a_second_time_in_their_key(node):
    node.sql("CREATE TABLE forecasts (made timestamptz, due timestamptz, v int, PRIMARY KEY (made, due))")
    made, due = (pa.array(it, pa.timestamp("ns", "UTC")) for it in ([NOON, NOON], [NOON + 100, NOON + 300]))
    with pytest.raises(adbc.Error, match="22000"):
        flight.ingest(node, "forecasts", pa.table({"made": made, "due": due, "v": [1, 2]}))


@pytest.mark.parametrize(
    "type, oid, sent",
    [
        *((type, 1184, "2026-03-08 01:30:00.123456700+02") for type in ["timestamp", "date", "time", "text"]),
        ("timestamptz", 1114, "2026-03-08 01:30:00.1234565001+02"),
        *(("text", oid, "0.1") for oid in [700, 701]),
        ("text", 16, "t"),
        ("text", 1082, "2026-03-08"),
        ("float8 ARRAY", 1022, "{1.5}"),
    ],
)
def test_a_parameter_of_another_type_is_stored_as_in_postgres(node, postgres, type, oid, sent):
    def stored(server):
        with server.connect() as connection:
            connection.execute(f"CREATE TEMP TABLE other (v {type})")
            assert with_types(connection, "INSERT INTO other VALUES ($1)", [sent], oid) is None
            return connection.execute("SELECT v::text FROM other").fetchall()

    assert stored(node) == stored(postgres)


def test_a_line_for_a_table_that_cannot_be_written_costs_no_other(shared_secure_cluster):
    node = shared_secure_cluster.node(1)
    node.sql("CREATE TABLE wind (time timestamptz PRIMARY KEY, v float8); CREATE TABLE shut (time timestamptz PRIMARY KEY, v float8)")
    node.sql("CREATE MATERIALIZED VIEW peaks AS SELECT max(v) AS v FROM wind")
    node.sql("CREATE USER collector PASSWORD 'a long enough password'")
    node.sql("REVOKE reader FROM collector; GRANT INSERT ON wind TO collector")
    collector = User(node, "collector", "a long enough password")
    with pytest.raises(Refused, match="2 of 4 points were saved"):
        collector.http("/api/v2/write", f"shut v=1\nwind v=2 {NOON}\npeaks v=3\nwind v=4 {NOON + 1000}")
    with pytest.raises(Refused, match="forbidden"):
        collector.http("/api/v2/write", "shut v=1")
    assert node.sql("SELECT v FROM wind ORDER BY time") == [(2,), (4,)]


def test_points_that_only_a_value_column_tells_apart_do_not_replace_one_another(node):
    node.sql("CREATE TABLE cpu (time timestamptz PRIMARY KEY, host text, idle float8)")
    first, second = f"cpu,host=a idle=10 {NOON}", f"cpu,host=b idle=90 {NOON}"
    assert [post(node, it) for it in (f"{first}\n{second}", second, first)] == [422, 400, 204]
    assert node.sql("SELECT host, idle FROM cpu") == [("a", 10)]


def test_a_line_may_add_a_field_to_one_with_a_tag_for_a_value(node):
    node.sql("CREATE TABLE hub (time timestamptz PRIMARY KEY, fw text, v float8, w float8)")
    assert post(node, f"hub,fw=a v=1 {NOON}\nhub w=2 {NOON}") == 204
    assert post(node, "\n".join(f"{it} {NOON + 1000}" for it in ["hub v=1", "hub,fw=a w=2", "hub w=3"])) == 422
    assert node.sql("SELECT fw, v, w FROM hub") == [("a", 1, 2)] * 2


def test_a_line_whose_time_is_refused_gives_no_new_field_its_type(node):
    assert post(node, f"pitch angle=true {NOON * 2}\npitch angle=4.5 {NOON}") == 422
    assert node.sql("SELECT angle FROM pitch") == [(4.5,)]


def test_a_line_changes_a_row_of_an_ordinary_table_only_if_it_asks_to(node):
    node.sql("CREATE TABLE assets (turbine text PRIMARY KEY, time timestamptz, kw int, site text)")
    node.sql("INSERT INTO assets VALUES ('T1', NULL, 2000, 'north')")
    line, new = f"assets,turbine=T1 kw=3000i {NOON + 1}", f"assets,turbine=T2 kw=1i {NOON}"
    status, error = send(node, line, new, new, path="/api/v2/write")
    assert (status, [(it["line"], it["sqlstate"]) for it in error["lines"]]) == (422, [(1, "23505")])
    assert node.sql("SELECT kw FROM assets ORDER BY turbine") == [(2000,), (1,)]
    node.sql("DELETE FROM assets WHERE turbine = 'T2'")
    assert send(node, line, path="/api/v2/write?on_duplicate=replace")[0] == 204
    assert node.sql("SELECT time = '2026-01-01 12:00Z', kw, site FROM assets") == [(True, 3000, "north")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just what a correction sends")
def test_a_reading_on_a_whole_microsecond_replaces_none_that_was_rounded_to_it(node):
    post(node, f"vibration v=1 {NOON - 300}")
    post(node, f"vibration v=2 {NOON}")
    assert (1,) in node.sql("SELECT v FROM vibration")


def test_nor_does_it_in_a_table_that_has_not_asked_to_replace(node):
    node.sql("CREATE TABLE strain (time timestamptz PRIMARY KEY, v float8)")
    assert [post(node, f"strain v=1 {NOON - 300}"), post(node, f"strain v=2 {NOON}")] == [204, 400]
    assert node.sql("SELECT v FROM strain") == [(1,)]


class Rounded(Exception):
    """Another number was stored than was set."""


@pytest.mark.xfail(strict=True, raises=Rounded, reason="the driver sends the same double as for 1")
def test_flight_jdbc_rounds_no_long_decimal_to_a_short_one(node):
    table, sent = table_of(node, "numeric"), "1.00000000000000000001"
    by_jdbc(node, [(f"INSERT INTO {table} VALUES (1, ?)", "decimal", sent)])
    if texts(node, table) == ["1"]:
        raise Rounded
    assert texts(node, table) in ([], [sent])


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (at, code)"])
@pytest.mark.parametrize("values", ["(code) VALUES (?)", "VALUES (?, now())"])
def test_a_flight_batch_with_a_bad_row_and_a_computed_default_saves_nothing(node, key, values):
    node.sql(f"CREATE TABLE {(table := next(_names))} (code smallint, at timestamptz DEFAULT now() {key})")
    with flight.connect(node) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match="22003"):
            cursor.executemany(f"INSERT INTO {table} {values}", [(1,), (2,), (70000,)])
        assert node.sql(f"SELECT code FROM {table}") == []
        cursor.executemany(f"INSERT INTO {table} {values}", [(1,), (2,), (3,)])
    assert node.sql(f"SELECT array_agg(code ORDER BY code) FROM {table} GROUP BY at") == [([1, 2, 3],)]


@pytest.mark.parametrize("options", ["", "WITH (on_duplicate = 'replace')"])
@pytest.mark.parametrize("values", ["(code) VALUES (?)", "VALUES (?, now())"])
def test_nor_does_one_whose_rows_have_one_key_by_now(node, options, values):
    node.sql(f"CREATE TABLE {(table := next(_names))} (code smallint, at timestamptz DEFAULT now() PRIMARY KEY) {options}")
    with flight.connect(node) as connection, connection.cursor() as cursor, pytest.raises(adbc.Error, match="23505"):
        cursor.executemany(f"INSERT INTO {table} {values}", [(1,), (2,), (3,)])
    assert node.sql(f"SELECT code FROM {table}") == []


@pytest.mark.parametrize("values", ["(code) VALUES (?)", "VALUES (?, now())", "VALUES (?, (SELECT now() FROM unnest('{1}'::int[])))"])
@pytest.mark.parametrize("bad, code", [(70000, "22003"), (1, "23505"), (9, "23505")])
def test_nor_does_one_with_a_duplicate_key_or_a_bad_row_in_a_later_message(node, values, bad, code):
    node.sql(f"CREATE TABLE {(table := next(_names))} (code smallint PRIMARY KEY, at timestamptz DEFAULT now())")
    node.sql(f"INSERT INTO {table} VALUES (9)")

    def send(last):
        rows = pa.Table.from_batches([pa.record_batch({"code": it}) for it in ([1, 2], [3, last])])
        cursor.executemany(f"INSERT INTO {table} {values}", rows)

    with flight.connect(node) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match=code):
            send(bad)
        assert node.sql(f"SELECT code FROM {table}") == [(9,)]
        send(4)
    assert node.sql(f"SELECT code FROM {table} ORDER BY at, code") == [(9,), (1,), (2,), (3,), (4,)]


def test_a_flight_batch_that_looks_values_up_is_one_transaction_and_reads_its_own_rows(node):
    node.sql("CREATE TABLE looked_up AS SELECT 7 AS n; CREATE TABLE looking (code smallint, n bigint)")
    node.sql("CREATE VIEW looked_at AS TABLE looking")
    insert = "INSERT INTO looking VALUES (?, (SELECT count(*) FROM {}))".format
    with flight.connect(node) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match="22003"):
            cursor.executemany(insert("looked_up"), [(1,), (2,), (70000,)])
        assert node.sql("TABLE looking") == []
        for code, source in enumerate(["looked_up", "looking", "looked_at"]):
            cursor.executemany(insert(source), [(code,), (code,)])
    assert node.sql("TABLE looking ORDER BY 1, 2") == [(0, 1), (0, 1), (1, 2), (1, 3), (2, 4), (2, 5)]


@pytest.mark.parametrize("source", ["{}", "of_{}"])
def test_a_flight_batch_that_reads_its_own_rows_saves_all_or_nothing(node, source):
    node.sql(f"CREATE TABLE {(table := next(_names))} (code smallint, n bigint); CREATE VIEW of_{table} AS TABLE {table}")
    insert = f"INSERT INTO {table} VALUES (?, (SELECT count(*) FROM {source.format(table)}))"
    with flight.connect(node) as connection, connection.cursor() as cursor, pytest.raises(adbc.Error, match="22003"):
        cursor.executemany(insert, [(1,), (2,), (70000,)])
    assert node.sql(f"TABLE {table}") == []


class Unfit(Exception):
    """An answer was refused since no double holds it."""


def test_flight_reads_stored_quotients_and_long_products(node):
    node.sql("""CREATE TABLE shares AS SELECT n / 7 AS share, n::numeric(12, 4)
        FROM unnest(ARRAY[0.001, 1, 50, 12345678.1234]) n""")
    with flight.connect(node) as connection, connection.cursor() as cursor:
        for it in "share", "sum(share)", "n * 1.19 * 0.453592", "sum(n * n)":
            try:
                cursor.execute(f"SELECT {it} FROM shares ORDER BY 1")
                found = cursor.fetchall()
            except Exception as error:
                raise Unfit if "22003" in str(error) else error from None
            assert found == node.sql(f"SELECT ({it})::float8 FROM shares ORDER BY 1"), it


def test_flight_reads_numerics_that_come_of_floats(node):
    node.sql("CREATE TABLE floats AS SELECT (n / 7)::float8 AS f FROM unnest(ARRAY[0.001, 1, 50, 12345678.1234]) n")
    with flight.connect(node) as connection, connection.cursor() as cursor:
        for it in "sum(f::numeric)", "f::numeric * 3.6", "sum((f + 1)::numeric) OVER ()":
            cursor.execute(f"SELECT {it} FROM floats ORDER BY 1")
            assert cursor.fetchall() == node.sql(f"SELECT ({it})::float8 FROM floats ORDER BY 1"), it


def test_flight_reads_the_quotients_of_a_materialized_view(node):
    node.sql("CREATE MATERIALIZED VIEW sevenths AS SELECT 1::numeric / 7 AS share")
    with flight.connect(node) as connection, connection.cursor() as cursor:
        cursor.execute("TABLE sevenths")
        assert cursor.fetchall() == [(1 / 7,)]


def test_flight_rounds_no_exact_numeric_for_a_quotient_that_only_chooses_it(node):
    node.sql("""DROP TABLE IF EXISTS ledger CASCADE; CREATE TABLE ledger (time timestamptz PRIMARY KEY, days int, amount numeric);
        INSERT INTO ledger VALUES ('2026-03-01Z', 14, 1234567890.123456789012);
        CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) AS exact, sum(amount) / 7 AS share FROM ledger;
        CREATE MATERIALIZED VIEW of_totals AS TABLE totals;
        CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
            SELECT time_bucket('1 day', time), sum(amount) AS exact, avg(amount) / 7 AS share FROM ledger GROUP BY 1""")
    views = ["totals", "of_totals", "daily"]
    choices = ["sum(CASE WHEN days / 7.0 = 2 THEN amount END)", "last(amount, days / 2.0)", "sum(amount) FILTER (WHERE amount / 2 > 1)",
               "amount + days / 7", "max(amount) OVER (ORDER BY amount / 2)"]  # fmt: skip
    with flight.connect(node) as connection, connection.cursor() as cursor:
        for query in [f"SELECT {it} FROM ledger" for it in choices] + [f"SELECT exact FROM {it}" for it in views]:
            with pytest.raises(Exception, match="22003"):
                cursor.execute(query)
                cursor.fetchall()
        for view in views:
            cursor.execute(f"SELECT share FROM {view}")
            assert cursor.fetchall() == node.sql(f"SELECT share::float8 FROM {view}")
