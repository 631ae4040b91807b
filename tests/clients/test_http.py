"""InfluxDB's own client writes by line protocol, and any HTTP client runs SQL."""

import csv
import gzip
import http.client
import io
import itertools
import json
import urllib.error
import urllib.parse
import urllib.request
from datetime import timedelta

import pytest
from influxdb_client import Point, WritePrecision

from harness import readings
from harness.readings import grid
from harness.steps.http import influx, post, refusal, write

_names = itertools.count()


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def table(node):
    name = f"readings_{next(_names)}"
    node.sql(readings.create(name))
    return name


def point(table, row, precision=WritePrecision.NS):
    tags = {name: getattr(row, name) for name in row._fields[1:-1]}
    return Point.from_dict({"measurement": table, "tags": tags, "fields": {"value": row.value}, "time": row.time}, precision)


def sql(node, query, parameters=None, **options):
    path = "/sql?" + urllib.parse.urlencode(options)
    if parameters is None:
        status, body = post(node, path, query.encode())
    else:
        request = json.dumps({"query": query, "parameters": parameters})
        status, body = post(node, path, request.encode(), Content_Type="application/json")
    return status, body.decode() if options.get("format") == "csv" else json.loads(body)


@pytest.mark.parametrize("precision, enable_gzip", [("ns", False), ("us", True), ("ms", True), ("s", False)])
def test_the_official_client_writes_and_any_node_reads_it(shared_cluster, node, table, precision, enable_gzip):
    rows = grid(100)
    write(node, [point(table, row, precision) for row in rows], precision, enable_gzip=enable_gzip)
    assert readings.read(shared_cluster.node(2), table) == sorted(rows)


def test_the_official_client_can_ping(node):
    with influx(node) as client:
        assert client.ping()


def test_every_type_of_field_and_awkward_names_come_back(node):
    node.sql(
        'CREATE TABLE "a b,c" (time timestamptz, "k=1" text, unit int, d float8, i int8, b bool, t text,'
        ' PRIMARY KEY (time, "k=1", unit))'
    )
    text = 'say "hi"\\\nand, more'
    first = Point("a b,c").tag("k=1", "x y,z=").tag("unit", 7).time(readings.START)
    first.field("d", 0.1).field("i", -(2**63)).field("b", True).field("t", text)
    before = node.value("SELECT now()")
    write(node, [first, Point("a b,c").tag("k=1", "é").tag("unit", 8).field("d", 1)])
    full, sparse = node.sql('SELECT * FROM "a b,c" ORDER BY unit')
    assert full == (readings.START, "x y,z=", 7, 0.1, -(2**63), True, text)
    assert sparse[1:] == ("é", 8, 1.0, None, None, None)
    assert before < sparse.time < node.value("SELECT now()")


def test_fields_that_come_in_separate_lines_make_one_row(node):
    node.sql("CREATE TABLE wide (time timestamptz, k text, a float8, b float8, c float8, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    write(node, ["wide,k=x a=1", "wide,k=y b=2", "wide,k=x b=3,c=4", "wide,k=x c=5"])
    assert node.sql("SELECT k, a, b, c FROM wide ORDER BY k") == [("x", 1, 3, 5), ("y", None, 2, None)]


@pytest.mark.parametrize(
    "bad, status, sqlstate, words",
    [
        ("{table},{tags} value=oops", 400, "22P02", '"oops" is not a number'),
        ("{table},{tags} value=true", 400, "22000", 'column "value"'),
        ("{table},{tags} value=1,value=2", 400, "22000", "twice"),
        ("{table},{tags} value=1 1", 400, "22008", "retention"),
        ("{table},{tags}{long} value=1", 400, "54000", "a tag has at most"),
        ("nowhere" * 10 + ",site=s value=1", 404, "42P01", "over 63 bytes"),
    ],
)
def test_a_bad_line_is_named_and_the_others_are_saved(node, table, bad, status, sqlstate, words):
    other = f"{table}_other"
    node.sql(readings.create(other))
    good = [point(name, row).to_line_protocol() for name in (other, table) for row in grid(40)]
    bad = bad.format(table=table, tags="region=r,site=s,model=m,turbine=t,sensor=x", long="x" * 5000)
    found, error = refusal(node, bad)
    assert (found, error["sqlstate"], error["saved"]) == (status, sqlstate, 0)
    assert readings.read(node, table) == []

    found, error = refusal(node, ["# a comment", *good[:-1], bad, good[-1]])
    assert (found, error["sqlstate"], error["saved"], error["refused"]) == (422, "40003", len(good), 1)
    assert error["message"].startswith(f"line {len(good) + 1}") and words in error["message"]
    assert [(it["line"], it["sqlstate"]) for it in error["lines"]] == [(len(good) + 1, sqlstate)]
    assert readings.read(node, table) == readings.read(node, other) == sorted(grid(40))


def test_of_many_bad_lines_the_first_are_named_and_none_leaves_a_trace(node):
    node.sql("CREATE TABLE mixed (time timestamptz, k text, n int, a float8, b text, PRIMARY KEY (time, k, n))")
    bad = [b'mixed,k=x,n=1 b="bad",a=t 1', b"mixed,k=y,n=z a=1 1", b"mixed,k=\xff,n=1 a=1 1", b"mixed,k=x,n=1 a=1 9000000000"]
    lines = [line for n in range(300) for line in (b"mixed,k=x,n=%d a=%d 1" % (n, n), bad[n % 4])]
    lines += [b'mixed,k=x,n=1 a=oops,b="', b"mixed,k=quoted,n=1 a=1 1", b'" 1']
    status, body = post(node, "/api/v2/write?precision=s", b"\n".join(lines))
    error = json.loads(body)
    assert (status, error["saved"], error["refused"]) == (422, 300, 301)
    assert [it["line"] for it in error["lines"]] == list(range(2, 202, 2))
    assert node.sql("SELECT k, n, a, b FROM mixed ORDER BY n") == [("x", n, n, None) for n in range(300)]


def test_an_open_quote_in_line_protocol_costs_only_its_own_line(node):
    node.sql("CREATE TABLE notes (time timestamptz PRIMARY KEY, n int, note text)")
    lines = ['notes n=1i,note="open 1000', "notes n=2i 2000", 'notes n=3i,note="shut" 3000', "notes n=4i 4000"]
    status, error = refusal(node, lines)
    assert (status, error["saved"], [it["line"] for it in error["lines"]]) == (422, 3, [1])
    assert node.sql("SELECT n, note FROM notes ORDER BY n") == [(2, None), (3, "shut"), (4, None)]


def test_points_between_stray_quotes_are_refused_and_a_clients_text_keeps_its_line_breaks(node):
    node.sql("CREATE TABLE logs (time timestamptz PRIMARY KEY, n int, note text)")
    text = 'said "stop"\r\nWARN code=7 C:\\\nINFO code=0'
    lines = ['logs n=1i,note="open 1000', "logs n=2i 2000", 'logs n=3i,note=shut" 3000']
    status, error = refusal(node, [*lines, Point("logs").field("n", 4).field("note", text).time(4000)])
    assert (status, error["refused"], [it["line"] for it in error["lines"]]) == (422, 3, [1, 2, 3])
    assert "from line 1 to line 3" in error["message"]
    assert node.sql("SELECT n, note FROM logs") == [(4, text)]


def test_a_point_that_only_rounding_would_merge_with_an_earlier_one_is_refused(node):
    node.sql("CREATE TABLE fine (time timestamptz, k text, a float8, b float8, PRIMARY KEY (time, k))")
    lines = ["k=x a=1 1000100", "k=y a=2 1000200", "k=x a=3 1000200", "k=x b=4 1000100", "k=x a=5 999900", "k=x a=6 1000900"]
    status, error = refusal(node, [f"fine,{line}" for line in lines])
    assert (status, [it["line"] for it in error["lines"]]) == (422, [3, 5])
    assert "line 3: it has the tags of line 1" in error["message"]
    status, error = refusal(node, ["fine,k=x a=7 1000901", "fine,k=y a=2 1000200"])
    assert (status, error["saved"]) == (422, 1) and "line 1: its time rounds to that of a stored row" in error["message"]
    assert node.sql("SELECT k, a, b FROM fine ORDER BY time, k") == [("x", 1, 4), ("y", 2, None), ("x", 6, None)]


def test_a_body_that_is_broken_or_inflates_without_end_is_refused(node, table):
    line = point(table, readings.row()).to_line_protocol().encode()
    for body, status in [(gzip.compress(line)[:-3], 400), (line, 400), (gzip.compress(line + b"\n" * (100 << 20)), 413)]:
        assert post(node, "/api/v2/write", body, Content_Encoding="gzip")[0] == status
    assert post(node, "/api/v2/write?precision=h", line)[0] == 400
    assert readings.read(node, table) == []


def test_a_write_without_a_majority_gets_a_status_that_clients_retry(cluster):
    cluster.sql(readings.create())
    cluster.kill(cluster.nodes[1:])
    status, error = refusal(cluster.node(1), point("readings", readings.row()), timeout=60_000)
    assert (status, error["sqlstate"]) == (503, "57P03")


def test_json_has_the_values_that_postgresql_would_put_in_it(node, postgres):
    query = """SELECT true AS b, 1::int2 AS i, 9007199254740993 AS big, 1.5::float8 AS f, 'NaN'::float8 AS nan,
        '-Infinity'::float8 AS inf, E'a"\\n' AS t, NULL::text AS nothing, '2027-01-04 12:00:00.5+00'::timestamptz AS at,
        '2027-01-04 12:00'::timestamp AS local, '2027-01-04'::date AS day, ARRAY[1, NULL] AS list"""
    status, answer = sql(node, query, TimeZone="Europe/Berlin")
    with postgres.connect() as oracle:
        oracle.execute("SET TimeZone = 'Europe/Berlin'")
        [expected] = oracle.execute(f"SELECT to_json(it) FROM ({query}) it").fetchone()
    assert (status, answer["rows"]) == (200, [list(expected.values())])
    assert [column["name"] for column in answer["columns"]] == list(expected)
    assert answer["columns"][8]["type"] == "timestamptz"


def test_csv_tells_null_from_an_empty_text(node):
    query = """SELECT NULL::text AS "a,b", '' AS e, 'x"y' AS q, 1.5::float8 AS f"""
    assert sql(node, query, format="csv") == (200, '"a,b",e,q,f\n,"","x""y",1.5\n')
    assert post(node, "/sql", b"SELECT 1 AS n", Accept="text/csv") == (200, b"n\n1\n")


def test_statements_take_parameters_and_long_answers_stream(node, table):
    rows = grid(300)
    readings.copy(node, rows[1:], table)
    first = [rows[0].time.isoformat(), *rows[0][1:]]
    insert = f"INSERT INTO {table} VALUES ($1, $2, $3, $4, $5, $6, $7)"
    assert sql(node, insert, first) == (200, {"command": "INSERT", "rows": 1})

    until = (readings.START + timedelta(seconds=2)).isoformat()
    count = f"SELECT count(*) FROM {table} WHERE time < $1 AND sensor = $2 AND value >= $3"
    assert sql(node, count, [until, "x000", 0])[1]["rows"] == [[32]]

    everything = f"SELECT turbine, sensor, value FROM {table}"
    expected = sorted([row.turbine, row.sensor, row.value] for row in rows)
    assert sorted(sql(node, everything)[1]["rows"]) == expected
    header, *lines = csv.reader(io.StringIO(sql(node, everything, format="csv")[1]))
    assert sorted([turbine, sensor, float(value)] for turbine, sensor, value in lines) == expected


@pytest.mark.parametrize(
    "query, options, status, sqlstate",
    [
        ("SELEC 1", {}, 400, "42601"),
        ("SELECT 1; SELECT 2", {}, 400, "42601"),
        ("SELECT * FROM nowhere", {}, 404, "42P01"),
        ("BEGIN", {}, 400, "0A000"),
        ("SELECT 1", {"nothing": "1"}, 400, "42704"),
        ("SELECT sum(n % 7) FROM generate_series(1, 1000000000000000) s(n)", {"statement_timeout": "100"}, 504, "57014"),
    ],
)
def test_an_error_has_a_status_and_a_sqlstate(node, query, options, status, sqlstate):
    found, error = sql(node, query, **options)
    assert (found, error["sqlstate"]) == (status, sqlstate)


def test_an_answer_that_fails_late_does_not_pass_for_a_whole_one(node, table):
    readings.copy(node, grid(100), table)
    query = f"SELECT a.turbine, b.sensor AS endless FROM {table} a, {table} b, {table} c"
    with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/sql?format=csv", query.encode()) as response:
        running = node.value("SELECT id FROM system.queries WHERE state = 'running' AND sql = %s", [query])
        node.sql(f"CANCEL QUERY {running}")
        with pytest.raises(http.client.IncompleteRead):
            response.read()
