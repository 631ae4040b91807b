"""A value has one meaning by every way in, as a value to save and as a condition, and it is PostgreSQL's."""

import ipaddress
import itertools
import json
import random
import urllib.error
import urllib.request
import uuid
from datetime import date, datetime
from decimal import Decimal

import adbc_driver_flightsql.dbapi
import pyarrow as pa
import pytest
from psycopg.types.json import Json, Jsonb

from harness import flight
from harness.steps.values import Refused, run

ZONE = "Pacific/Auckland"
DAY = "2020-01-01 00:00Z"
OIDS = {"timestamptz": 1184, "date": 1082, "timestamp": 1114, "numeric": 1700, "text": 25}


OIDS |= {"smallint": 21, "bigint": 20, "real": 700, "float8": 701, "boolean": 16}


NOON = 1578139200 * 10**9
_names = (f"values_{n}" for n in itertools.count())


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def both(node, postgres):
    """A connection to Trefoil and one to PostgreSQL, in a zone that is far from UTC."""
    with node.connect() as ours, postgres.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute(f"SET TimeZone = '{ZONE}'")
        yield ours, theirs


def outcome(connection, sql, *parameters):
    try:
        return run(connection, sql, *parameters)
    except Refused as refusal:
        return str(refusal)[:5]


def quoted(text):
    return "'" + text.replace("'", "''") + "'"


def by_http(node, sql, parameter):
    """`parameter` is in JSON already."""
    body = f'{{"query": {json.dumps(sql)}, "parameters": [{parameter}]}}'.encode()
    url = f"http://127.0.0.1:{node.http_port}/sql?TimeZone={ZONE}"
    urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"})).close()


def flight_in_zone(node):
    options = {"adbc.flight.sql.rpc.call_header.timezone": ZONE}
    return adbc_driver_flightsql.dbapi.connect(f"grpc://127.0.0.1:{node.flight_port}", options, autocommit=True)


def by_flight(node, sql, array):
    with flight_in_zone(node) as connection, connection.cursor() as cursor:
        cursor.executemany(sql, pa.table({"1": array}))


def by_execute(connection, sql, argument, types=""):
    run(connection, f"PREPARE it{types} AS {sql}")
    try:
        run(connection, f"EXECUTE it({argument})")
    finally:
        run(connection, "DEALLOCATE it")


def one(value, type):
    return pa.array([value], type)


#: A column's type, a text, whether that can also be written bare, and the same value in Arrow's types.
VALUES = [
    ("timestamptz", "2020-01-04 12:00:00.0000005Z", False, [one(NOON + 500, pa.timestamp("ns", "UTC"))]),
    ("timestamptz", "2020-01-04T12:00:00.000000600Z", False, [one(NOON + 600, pa.timestamp("ns", "Asia/Tokyo"))]),
    ("timestamptz", "1969-12-31 23:59:59.9999984Z", False, [one(-1600, pa.timestamp("ns", "UTC"))]),
    ("timestamptz", "2020-01-04 12:00:00.1234565", False, [one(NOON + 123456500, pa.timestamp("ns"))]),
    ("timestamptz", "2020-01-04", False, [one(date(2020, 1, 4), pa.date32()), one(date(2020, 1, 4), pa.date64())]),
    ("timestamptz", "2020-04-05 02:30:00", False, [one(datetime(2020, 4, 5, 2, 30), pa.timestamp("s"))]),
    ("timestamptz", "2020-09-27 02:30:00", False, [one(datetime(2020, 9, 27, 2, 30), pa.timestamp("ms"))]),
    ("timestamptz", "2020-01-04 10:00:00+100", False, []),
    ("timestamptz", "01-02-03", False, []),
    ("timestamptz", "2020-01-04 10:30.5", False, []),
    ("timestamptz", "2026-11-08 00:00:00 America/Vancouver", False, []),
    ("smallint", "-32768", True, [one(-32768, pa.int64()), one(-32768.0, pa.float32())]),
    ("smallint", " 0x1_F ", False, [one(31, pa.uint8()), one(31, pa.uint32())]),
    ("bigint", "1234567890123456789", True, [one(Decimal(1234567890123456789), pa.decimal128(19))]),
    ("bigint", "4294967295", True, [one(4294967295, pa.uint32()), one(4294967295, pa.uint64())]),
    ("real", "16777217.0000000001", False, [one(16777218.0, pa.float32())]),
    ("float8", "449.49106478873813", True, [one(Decimal("449.49106478873813"), pa.decimal128(17, 14))]),
    ("float8", "4.9e-324", True, [one(5e-324, pa.float64())]),
    ("float8", "-Infinity", False, [one(float("-inf"), pa.float32())]),
    ("boolean", "tru", False, [one(True, pa.bool_())]),
    ("boolean", "false", True, [one(False, pa.bool_())]),
    ("text", "it's größer", False, [one("it's größer", pa.large_string()), one("it's größer", pa.string()).dictionary_encode()]),
]


@pytest.mark.parametrize("type, text, is_bare, arrays", VALUES, ids=[text for _, text, *_ in VALUES])
def test_a_value_is_saved_and_found_again_by_every_way_in(node, both, type, text, is_bare, arrays):
    (ours, theirs), table, seen = both, next(_names), next(_names)
    [[exact]] = run(theirs, f"SELECT {quoted(text)}::{type}", binary=True)
    is_time = type == "timestamptz"
    columns = "v timestamptz, way text, PRIMARY KEY (v, way)"
    run(ours, f"CREATE TABLE {table} ({columns if is_time else f'time timestamptz, way text, v {type}, PRIMARY KEY (time, way)'})")
    run(ours, f"CREATE TABLE {seen} (time timestamptz, way text, PRIMARY KEY (time, way))")

    # Each way runs a statement in which `{}` stands for the value.
    ways = {
        "literal": lambda sql: run(ours, sql.format(quoted(text))),
        "cast": lambda sql: run(ours, sql.format(f"CAST({quoted(text)} AS {type})")),
        "untyped": lambda sql: run(ours, sql.format("$1"), [text.encode()]),
        "typed": lambda sql: run(ours, sql.format("$1"), [text.encode()], [OIDS[type]]),
        "binary": lambda sql: run(ours, sql.format("$1"), [exact], [OIDS[type]], [1]),
        "execute": lambda sql: by_execute(ours, sql.format("$1"), quoted(text), f"({type})"),
        "json": lambda sql: by_http(node, sql.format(f"$1::{type}"), json.dumps(text)),
        "json expression": lambda sql: by_http(node, sql.format(f"coalesce($1::{type}, NULL)"), json.dumps(text)),
        "flight": lambda sql: by_flight(node, sql.format(f"$1::{type}"), one(text, pa.string())),
    }
    if is_bare:
        ways["bare"] = lambda sql: run(ours, sql.format(text))
        ways["bare execute"] = lambda sql: by_execute(ours, sql.format("$1"), text, f"({type})")
        ways["bare json"] = lambda sql: by_http(node, sql.format(f"$1::{type}"), text)
    for at, array in enumerate(arrays):
        ways[f"arrow {at}"] = lambda sql, array=array: by_flight(node, sql.format("$1"), array)

    names, day = ("way, v", "") if is_time else ("time, way, v", f"'{DAY}', ")
    for way, send in ways.items():
        send(f"INSERT INTO {table} ({names}) VALUES ({day}'{way}', {{}})")
    with ours.cursor().copy(f"COPY {table} ({names}) FROM STDIN") as copy:
        copy.write_row([DAY] * (not is_time) + ["copy", text])
    with flight_in_zone(node) as connection, connection.cursor() as cursor:
        for at, array in enumerate([one(text, pa.string()), *arrays]):
            cursor.adbc_ingest(table, pa.table({"way": [f"ingest {at}"], "v": array} | ({} if is_time else {"time": [DAY]})), mode="append")
    saved = dict(run(ours, f"SELECT way, v FROM {table}", binary=True))
    assert saved == dict.fromkeys(saved, exact) and len(saved) == len(ways) + len(arrays) + 2

    for way, send in ways.items():
        send(f"INSERT INTO {seen} SELECT '{DAY}', '{way}' FROM {table} WHERE way = 'copy' AND v = {{}}")
    assert {way.decode() for [way] in run(ours, f"SELECT way FROM {seen}")} == set(ways)
    if is_time:
        for way, send in ways.items():
            send(f"DELETE FROM {table} WHERE way = '{way}' AND v = {{}}")
        assert not set(ways) & {way.decode() for [way] in run(ours, f"SELECT way FROM {table}")}
    run(ours, f"DROP TABLE {table}, {seen}")


ARGUMENTS = [
    *("2", "2.5", "-0.5", "2.5::float8", "1.5::numeric", "0.1234567890123456789012", "3000000000", "1e3"),
    *("1.234567890123456789e18", "'7'", "'7'::text", "true", "NULL", "NULL::date", "interval '36 hours'"),
    *("date '2026-10-24'", "timestamp '2026-10-24 00:00'", "timestamptz '2026-10-24 22:00Z'", "time '12:00'"),
    *("ARRAY[1.5, 2.5]", "ARRAY[date '2026-10-24']"),
]


@pytest.mark.parametrize(
    "type", "int bigint numeric real float8 text boolean date time timestamp timestamptz interval int[] timestamptz[]".split()
)
def test_execute_converts_its_arguments_as_postgres_does(both, type):
    for connection in both:
        run(connection, f"PREPARE it({type}) AS SELECT $1")
    ours, theirs = ({it: outcome(connection, f"EXECUTE it({it})") for it in ARGUMENTS} for connection in both)
    assert ours == theirs


def test_execute_of_an_insert_rounds_only_what_was_declared_an_integer(both):
    ours, table = both[0], next(_names)
    run(ours, f"CREATE TABLE {table} (time timestamptz, k bigint, PRIMARY KEY (time, k))")
    insert = f"INSERT INTO {table} VALUES ('{DAY}', $1)"
    with pytest.raises(Refused, match="not an integer"):
        by_execute(ours, insert, "1.5")
    by_execute(ours, insert, "2.5", "(int)")
    by_execute(ours, insert, "1.234567890123456789e18")
    assert run(ours, f"SELECT k FROM {table} ORDER BY 1") == [[b"3"], [b"1234567890123456789"]]


def test_a_timestamptz_parameter_is_on_the_connections_clocks(both):
    uses = ["$1::date", "date($1)", "$1::timestamp", "$1::time", "$1::text", "$1 || ''", "concat($1)", "ARRAY[$1]::date[]"]
    uses += ["date_trunc('day', $1)", "extract(hour FROM $1)::int", "$1 + interval '6 months'", "max($1)::date"]
    moment = [b"2026-10-24 22:00Z"], [OIDS["timestamptz"]]
    ours, theirs = ({it: outcome(connection, f"SELECT {it}", *moment) for it in uses} for connection in both)
    assert ours == theirs
    ours, theirs = (outcome(it, "SELECT $1::date[]", [b'{\t"2026-10-24 22:00Z"\n}'], [1185]) for it in both)
    assert ours == theirs


def test_a_bigint_is_saved_and_found_exactly_however_it_is_written(both):
    ours, table = both[0], next(_names)
    run(ours, f"CREATE TABLE {table} (time timestamptz, k bigint, PRIMARY KEY (time, k))")
    forms = ["1.234567890123456789e18", "(1234567890123456788.0)", "9007199254740993.0", "9007199254740992", "0b11", "1.5::bigint"]
    for form in forms:
        run(ours, f"INSERT INTO {table} VALUES ('{DAY}', {form})")
    for form in forms * 3:
        assert run(ours, f"SELECT k FROM {table} WHERE k = {form}") == run(both[1], f"SELECT ({form})::bigint")
    assert run(ours, f"SELECT k FROM {table} WHERE k = 3.00000000000000000001") == []
    run(ours, f"DELETE FROM {table} WHERE k = {forms[0]}")
    assert len(run(ours, f"SELECT k FROM {table}")) == len(forms) - 1


def test_the_padding_of_a_character_parameter_is_not_compared(both):
    ours, theirs = (outcome(it, "SELECT k FROM (VALUES ('a'), ('a ')) v(k) WHERE k = $1", [b"a "], [1042]) for it in both)
    assert ours == theirs == [[b"a"]]


@pytest.mark.parametrize("types", [(1042, 1014), (1043, 1015), (25, 1009)], ids=["bpchar", "varchar", "text"])
@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (at, code, wide)"])
@pytest.mark.parametrize(
    "sql",
    [
        *(
            f"SELECT n FROM codes WHERE {test.format(column)} ORDER BY n"
            for column in ["code", "wide", "note", "code::text"]
            for test in ["{} = $1", "$1 < {}", "{} IN ($1)", "{} IN ($1, 'x')", "{} = ANY($1)", "{} LIKE $1", "{} = $1::text"]
        ),
        "WITH c AS (SELECT n, code AS k FROM codes) SELECT n FROM (TABLE c) s WHERE k = $1 ORDER BY n",
        "SELECT n FROM (SELECT n, code::text FROM codes) s WHERE code = $1 ORDER BY n",
        "SELECT $1, $1 || 'x', length($1), coalesce($1, 'x') = 'E1', 'E1  '::varchar(4) = $1",
        "SELECT CASE code WHEN $1 THEN n END FROM codes ORDER BY n",
        "SELECT min($1), count(DISTINCT $1) FROM codes",
        "SELECT note FROM codes UNION SELECT $1 ORDER BY 1",
        "DELETE FROM codes WHERE code = $1",
        "DELETE FROM codes WHERE wide = ANY($1)",
        "UPDATE codes SET note = $1 WHERE code = $1",
        "INSERT INTO codes VALUES ('2026-01-02', 4, $1, $1, lower($1))",
        "INSERT INTO codes SELECT '2026-01-02', 4, $1, $1, $1",
    ],
)
def test_a_bpchar_parameter_finds_a_varchar_that_ends_in_spaces(both, key, sql, types):
    def tried(it):
        run(it, f"CREATE TEMP TABLE codes (at timestamptz, n int, code varchar(4), wide varchar(99), note text{key})")
        run(it, "INSERT INTO codes SELECT '2026-01-01', n, k, k, k FROM (VALUES (1, 'E1'), (2, 'E1  '), (3, 'E2')) v(n, k)")
        answer = outcome(it, sql, *(([b"{E1}"], types[1:]) if "ANY" in sql else ([b"E1"], types[:1])))
        left = run(it, "SELECT n, code, wide, note FROM codes ORDER BY n")
        run(it, "DROP TABLE codes")
        return answer, left

    ours, theirs = map(tried, both)
    assert ours == theirs


VARCHARS = [
    "coalesce(code, '')",
    "coalesce(NULL, code, note)",
    "coalesce(note, code)",
    "coalesce(code, '')::text",
    "coalesce(nullif($1, 'E1'), code)",
    "coalesce(nullif($1, 'E1'), code)::text",
    "CASE WHEN note > '' THEN code END",
    "CASE WHEN note > '' THEN code ELSE note END",
    "greatest(code, 'A')",
    "nullif(code, '')",
    "upper(code)",
    "code || ''",
    '(code COLLATE "C")',
    "(SELECT code)",
    "(SELECT code FROM padded)",
    "(SELECT max(code) FROM padded)",
    "(SELECT first_value(code) OVER () FROM padded)",
    "(SELECT coalesce(code, '') FROM padded GROUP BY 1)",
    "(SELECT code FROM padded UNION SELECT note FROM padded)",
    "(SELECT note FROM padded UNION SELECT code FROM padded)",
    "(SELECT 'x' UNION ALL SELECT code FROM padded ORDER BY 1 LIMIT 1)",
    "(SELECT code FROM padded EXCEPT SELECT 'x')",
    "(WITH RECURSIVE r AS (SELECT code FROM padded UNION SELECT code FROM r) TABLE r)",
]
BPCHARS = ["coalesce($1, '')", "coalesce($1, code)", "nullif($1, '')", "CASE WHEN note > '' THEN $1 END", "(SELECT $1)"]


BPCHARS += ["ANY (SELECT $1)", "ANY (SELECT $1 UNION SELECT 'x')", "ANY (VALUES ($1), ('x'))", "ANY (ARRAY[$1, 'x'])"]


@pytest.mark.parametrize(
    "test",
    [
        *(f"{it} = $1" for it in VARCHARS),
        *(f"{column} = {it}" for column in ["code", "note"] for it in BPCHARS),
        *(f"CASE WHEN note > '' THEN code ELSE $1 END {it}" for it in ["= 'E1 '", "IN ('E1 ', 'x')", """= ANY ('{"E1 "}')"""]),
        "free = $1",
        "added = $1",
        "plain = $1",
        "EXISTS (SELECT $1 INTERSECT SELECT free)",
        "EXISTS (SELECT $1 EXCEPT SELECT note)",
        "EXISTS (SELECT free INTERSECT SELECT $1)",
        "(SELECT count(*) FROM (SELECT $1 UNION SELECT added) s) = 1",
    ],
)
def test_a_bpchar_parameter_finds_such_a_varchar_through_an_expression(both, test):
    def found(it):
        run(it, "CREATE TEMP TABLE padded AS SELECT 'E1 '::varchar(4) AS code, 'E1 '::varchar AS free, 'E1 ' AS note")
        run(it, "ALTER TABLE padded ADD added varchar")
        run(it, "UPDATE padded SET added = note")
        run(it, "ALTER TABLE padded RENAME TO first_padded")
        run(it, "CREATE TEMP TABLE padded AS SELECT *, note || '' AS plain FROM first_padded")
        answer = outcome(it, f"SELECT count(*) FROM padded WHERE {test}", [b"E1"], [1042])
        run(it, "DROP TABLE padded, first_padded")
        return answer

    ours, theirs = map(found, both)
    assert ours == theirs


def test_the_padding_in_an_array_of_characters_is_not_compared(both):
    query = "SELECT k FROM (VALUES ('a'), ('a ')) v(k) WHERE k = ANY($1)"
    ours, theirs = (outcome(it, query, [b'{"a "}'], [1014]) for it in both)
    assert ours == theirs == [[b"a"]]


@pytest.mark.parametrize(
    "oid, text, use",
    [(1266, b"01:00+03", "time '01:00' = $1"), (1560, b"101", "$1::int"), (790, b"12.345", "$1::numeric")],
    ids=["timetz", "bit", "money"],
)
def test_a_parameter_of_a_type_that_we_lack_is_not_read_as_another_value(both, oid, text, use):
    ours, theirs = (outcome(it, f"SELECT {use}", [text], [oid]) for it in both)
    assert ours == "0A000" and isinstance(theirs, list)


LONG, LONG_NAME = "x" * 64, "(SELECT repeat('x', 70)::name x) q"
UUID, JSON, JSONB, INET, CIDR, CHAR, NAME = 2950, 114, 3802, 869, 650, 18, 19
ID = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
SPELT_ANEW = {
    UUID: [ID, "{a0ee-bc999c0b4ef8bb6d6bb9bd380a11}", "a0eebc99", "a0e-ebc999c0b4ef8bb6d6bb9bd380a11"],
    JSONB: ['{"b":1,"aa":2, "b":[1.50,1e2,-0,1E-3,-0.0, {} ,[]]}', r' "\u00e9\ud83d\ude00\/\b\u001f\u007f\"" ', "null", "{", "01"],
    JSON: [' {"b":1,  "a":1e2} ', "{"],
    INET: ["10.0.0.1", "10.0.0.1/8", "2001:0DB8:0:0:1:0:0:1", "::ffff:1.2.3.4/100", "1:0:2:3:4:5:6:7", "::1", "::"],
    CIDR: ["10.0.0.0/8", "0.0.0.0/0", "2001:DB8::/32"],
    CHAR: ["abc", ""],
    NAME: ["x" * 70, "é" * 40],
}


@pytest.mark.parametrize("oid", SPELT_ANEW)
def test_a_parameter_of_a_type_that_is_held_as_text_is_spelled_as_in_postgres(both, oid):
    table = next(_names)
    for connection, kind in zip(both, ("", "TEMPORARY")):
        run(connection, f"CREATE {kind} TABLE {table} (time timestamptz, k int, note text, PRIMARY KEY (time, k))")
    for k, text in enumerate(SPELT_ANEW[oid]):
        find = f"SELECT k, note FROM {table} WHERE note = CAST($1 AS text) ORDER BY k"
        for sql in ("SELECT $1::text", f"INSERT INTO {table} VALUES ('{DAY}', {k}, $1)", find):
            ours, theirs = (outcome(it, sql, [text.encode()], [oid]) for it in both)
            assert ours == theirs, f"{sql} with {text}"


def test_such_a_parameter_is_read_in_binary_too(both):
    """That is how psycopg sends a UUID or an address unless it is told otherwise."""
    ids = [uuid.UUID(SPELT_ANEW[UUID][0]), uuid.UUID(int=1)]
    addresses = [*map(ipaddress.ip_interface, SPELT_ANEW[INET]), *map(ipaddress.ip_network, SPELT_ANEW[CIDR])]
    for value in (*ids, *addresses, Json({"b": 1, "a": "é"}), Jsonb({"b": 1, "a": "é"})):
        ours, theirs = (it.execute("SELECT %b::text", [value]).fetchall() for it in both)
        assert ours == theirs
    assert both[0].execute("SELECT %s::text = ANY (%b)", [str(ids[1]), ids]).fetchall() == [(True,)]


def test_uuids_find_their_text_and_a_name_is_cut_for_execute(both):
    (ours, theirs), uuid = both, SPELT_ANEW[UUID][0]
    rows = f"SELECT count(*) FROM (VALUES ('{uuid.lower()}'), ('other')) v(id)"
    assert run(ours, f"{rows} WHERE id = $1", [uuid.encode()], [UUID]) == [[b"1"]]
    assert run(ours, f"{rows} WHERE id = ANY ($1)", [f"{{{uuid},NULL}}".encode()], [2951]) == [[b"1"]]
    for connection in both:
        run(connection, "PREPARE cut(name) AS SELECT length($1)")
    assert run(ours, f"EXECUTE cut('{'x' * 70}')") == run(theirs, f"EXECUTE cut('{'x' * 70}')")


def test_a_uuid_is_compared_with_text_and_with_its_like_but_lends_its_type_to_no_parameter(both):
    (ours, theirs), ids = both, [ID.encode(), ID.replace("-", "").encode()]
    assert outcome(ours, "SELECT $1 = $2", ids, [UUID, 0]) == "0A000" and run(theirs, "SELECT $1 = $2", ids, [UUID, 0]) == [[b"t"]]
    assert run(ours, "SELECT $1 = $2", ids, [UUID, UUID]) == [[b"t"]]
    rows = f"SELECT count(*) FROM (VALUES ('{ID.lower()}', '{ids[1].decode()}')) v(id, hash)"
    for condition in ("($1 IS NULL OR id = $1) AND hash = $2", f"hash IN ('{ID}', $2) AND id = coalesce($1, id)"):
        assert run(ours, f"{rows} WHERE {condition}", ids, [UUID, 0]) == [[b"1"]]


@pytest.mark.parametrize(
    "oid, text, use",
    [
        *((UUID, SPELT_ANEW[UUID][0], "$1"), (JSONB, "[1]", "$1 || $1"), (INET, "9.0.0.1", "$1 < '10.0.0.1'")),
        *((INET, "10/8", "$1::text"), (INET, "::1.2.3.4", "$1::text"), (CIDR, "10.0.0.0", "$1::text")),
        *((JSONB, "1e9999", "$1::text"), (JSONB, "[" * 999 + "]" * 999, "$1::text"), (CHAR, "é", "$1::text")),
        *((UUID, ID, use) for use in (f"$1 = '{ID}'", f"'{ID}' IN ($1, $1)", f"$1 = ANY ('{{{ID}}}')", "coalesce($1, $1)")),
        *((UUID, ID, f"x > '{ID}' FROM (SELECT coalesce($1, $1) x) q"), (2951, f"{{{ID}}}", f"'{ID}' = ANY ($1)")),
        *((CHAR, "a", "$1 = 'abc'"), (NAME, LONG, f"$1 = '{LONG}'")),
        (1003, f"{{{LONG}}}", f"'a'::text = ANY ($1), '{LONG}' = ANY ($1)"),
        *((829, "08-00-2B-01-02-03", "$1::text"), (3904, "[1,2]", "$1::text")),
    ],
    ids=lambda it: str(it)[:20],
)
def test_a_parameter_whose_text_would_not_do_is_refused(both, oid, text, use):
    ours, theirs = (outcome(it, f"SELECT {use}", [text.encode()], [oid]) for it in both)
    assert ours == "0A000" and isinstance(theirs, list)


@pytest.mark.parametrize(
    "oid, text, use",
    [
        *((CHAR, "a", "length($1) > 0 AND $1 = 'abc'"), (CHAR, "t", "$1 = 'true'"), (CHAR, "a", "length($1) > 0 AND $1 IN ('ab', 'cd')")),
        *((NAME, LONG, f"length($1) > 0 AND $1 = '{LONG}'"), (NAME, LONG, f"length(x), x = '{LONG}' FROM (SELECT $1 AS x) q")),
        *((NAME, LONG, "length($1), $1 = $2"), (NAME, LONG, f"length($1), $1 = '{LONG}' FROM pg_namespace LIMIT 1")),
        (CHAR, "r", "count(*) > 0 FROM pg_class WHERE relkind = $1 AND $1 = 'rx' AND relname = 'pg_class'"),
        (1002, "{r,v}", "relname FROM pg_class WHERE relkind = ANY ($1) AND relname = 'pg_class'"),
        (NAME, "pg_class", "relname FROM pg_class WHERE relname = $1"),
    ],
    ids=lambda it: str(it)[:20],
)
def test_a_literal_beside_a_name_or_char_parameter_is_cut(both, oid, text, use):
    values = [text.encode()] * (1 + ("$2" in use))
    ours, theirs = (run(it, f"SELECT {use}", values, [oid, 0][: len(values)]) for it in both)
    assert ours == theirs


@pytest.mark.parametrize(
    "oid, text, use",
    [
        *((oid, "{a,c}", f"x FROM (VALUES ('a'), ('b')) q (x) WHERE x {test} ($1)") for oid in (1002, 1003) for test in ("= ANY", "<> ALL")),
        (1003, f"{{{LONG}}}", f"q.x = ANY ($1) FROM (SELECT '{LONG}' AS x) q"),
        *((NAME, "a", "set_config('application_name', $1, false)"), (NAME, "TimeZone", "current_setting($1, true)")),
        (CHAR, "#", "'a%' LIKE 'a#%' ESCAPE $1"),
    ],
    ids=lambda it: str(it)[:20],
)
def test_a_name_or_char_parameter_is_a_text_where_nothing_could_take_its_type(both, oid, text, use):
    ours, theirs = (run(it, f"SELECT {use}", [text.encode()], [oid]) for it in both)
    assert ours == theirs


def test_a_write_cuts_a_literal_beside_a_char_parameter_too(both):
    table = next(_names)
    for connection, kind in zip(both, ("", "TEMPORARY")):
        run(connection, f"CREATE {kind} TABLE {table} (time timestamptz, site text, flag boolean, PRIMARY KEY (time, site))")
    for sql in (
        f"INSERT INTO {table} VALUES ('{DAY}', $1, $1 = 'abc'), ('{DAY}', $1 || 'b', $1 <> 'abc')",
        f"INSERT INTO {table} SELECT '{DAY}', $1 || 'c', length($1) > 0 AND $1 = 'abc'",
        f"DELETE FROM {table} WHERE site = $1 AND $1 <> 'abc'",
        f"DELETE FROM {table} WHERE site = concat($1, 'b') AND length($1) > 0 AND $1 = 'abc'",
    ):
        for connection in both:
            run(connection, sql.replace("$1 ||", "$1::text ||"), [b"a"], [CHAR])
        ours, theirs = (run(it, f"SELECT site, flag FROM {table} ORDER BY 1") for it in both)
        assert ours == theirs, sql


@pytest.mark.parametrize(
    "query",
    [
        "SELECT current_user, session_user, 'a'::name, current_database(), current_schema, pg_catalog.current_user()",
        "SELECT current_user::text, 'trefoil'::text, current_user, 'a'::name::text, current_user || '', upper(user)",
        "SELECT pg_typeof(1), pg_typeof(1)::text, pg_typeof(ARRAY[now()]), pg_typeof(user), pg_typeof(pg_typeof(1.5))",
        "SELECT n, n::text, n::varchar, pg_typeof(n), t FROM (SELECT 'a'::name n, pg_typeof(1) t) x",
        f"WITH x AS (SELECT repeat('x', 70)::name n) SELECT n, n = '{'x' * 64}', (SELECT n), (SELECT user) FROM x",
        "SELECT g::text::name, max(g::text::name), any_value(user), lag(user) OVER () FROM generate_series(1, 1) g GROUP BY 1",
        "SELECT DISTINCT pg_typeof(g), pg_typeof(g) FROM generate_series(1, 3) g",
        "SELECT upper(g::text::name), g::text::name::text FROM generate_series(1, 1) g GROUP BY g::text::name",
        "SELECT upper(g::text::name::text) FROM generate_series(1, 1) g GROUP BY g::text::name::text",
        "SELECT coalesce(current_user, 'a'), coalesce('a'::text, user), coalesce('a'::varchar, user), coalesce(pg_typeof(1), NULL)",
        "SELECT nullif(user, 'a'), nullif('a'::text, user), greatest(user, repeat('x', 70)), least(repeat('a', 70), user)",
        "SELECT CASE WHEN g = 1 THEN repeat('x', 70) ELSE user END, CASE g WHEN 1 THEN user ELSE 'a'::text END FROM generate_series(1, 2) g",
        "SELECT upper(coalesce(g::text::name, 'a')) FROM generate_series(1, 1) g GROUP BY coalesce(g::text::name, 'a')",
        "SELECT current_user, 'a'::text UNION SELECT repeat('x', 70), user UNION SELECT repeat('x', 80), user ORDER BY 1",
        "SELECT 'a', pg_typeof(1) UNION ALL SELECT user, pg_typeof(true)",
        f"SELECT x = (SELECT x WHERE false UNION SELECT '{'x' * 64}') FROM (SELECT repeat('x', 70)::name x) q",
        "SELECT repeat('x', 70)::name INTERSECT SELECT repeat('x', 80)",
        "VALUES (user, 'a'::text), (repeat('x', 70), user), (NULL, NULL)",
        "SELECT * FROM (WITH RECURSIVE r(n) AS (SELECT user UNION SELECT n FROM r) SELECT n FROM r) x",
        "WITH RECURSIVE r(n, t) AS (SELECT user, pg_typeof(1) UNION SELECT n || repeat('x', 40), pg_typeof(n) FROM r) SELECT * FROM r ORDER BY 1",
        f"SELECT nullif('{LONG}', 'a'::name), nullif('{LONG}', '{LONG}x'::name), nullif('{LONG}'::text, user)",
        f"SELECT x = ANY('{{{LONG}}}'), x <> ALL('{{a,NULL,{LONG}}}'), x LIKE ANY('{{{LONG}}}') FROM {LONG_NAME}",
        f"SELECT '{LONG}' = ANY(ARRAY[x]), x = ANY(ARRAY[user, '{LONG}']), x = ANY(ARRAY['{LONG}']), ARRAY[x, '{LONG}']::text[] FROM {LONG_NAME}",
        f"SELECT lag(x, 1, '{LONG}') OVER (), lead('{LONG}', 0, x) OVER (), lag(x, 1, x || 'y') OVER (), lag(x::text, 1, x) OVER () FROM {LONG_NAME}",
        *(
            f"SELECT k FROM (SELECT '{LONG}'::{left} k) a {kind} JOIN (SELECT '{LONG}'::{right} k) b USING (k) ORDER BY 1"
            for kind in ("LEFT", "RIGHT", "FULL")
            for left, right in (("name", "text"), ("text", "name"))
        ),
        """SELECT pg_catalog.name 'a', name U&'\\0061', "name" 'a', pg_catalog . int4 '1', pg_catalog.text u&'a'""",
    ],
)
def test_a_value_of_one_of_the_catalogs_types_is_described_as_that_type(both, query):
    for binary in (False, True):
        ours, theirs = ([tuple(column) for column in it.execute(query, binary=binary).description] for it in both)
        assert ours == theirs
        assert run(both[0], query, binary=binary) == run(both[1], query, binary=binary)


@pytest.mark.parametrize(
    "use",
    [
        *("x = $1", "$1 = x, length($1)", "x IN ($1, user)", "length($1), x = $1", "coalesce($1, x)", "nullif($1, user)"),
        *("lag(x, 1, $1) OVER ()", "$1 UNION SELECT x FROM (SELECT user x) y ORDER BY 1", "x = ANY($1)"),
    ],
)
def test_an_untyped_parameter_is_a_name_if_it_first_meets_one(both, use):
    query = f"SELECT {use}" + f" FROM {LONG_NAME}" * ("UNION" not in use)
    value = f"{{{LONG}}}" if "ANY" in use else LONG
    for types in (None, [1009 if "ANY" in use else OIDS["text"]]):
        assert run(both[0], query, [value.encode()], types) == run(both[1], query, [value.encode()], types)


@pytest.mark.parametrize("value", ["CASE WHEN $1 THEN $2::text END", "$1 AND $2 > 1.5::real", "(SELECT $2 + 1 WHERE $1)"])
def test_a_parameter_within_pg_typeof_takes_its_type_from_its_use(both, value):
    ours, theirs = (run(it, f"SELECT pg_typeof({value})::text", [b"t", b"1"]) for it in both)
    assert ours == theirs


def test_a_name_from_a_table_has_its_type_from_a_cached_plan_too(both):
    ours, table = both[0], next(_names)
    run(ours, f"CREATE TABLE {table} (time timestamptz, site text, PRIMARY KEY (time, site))")
    run(ours, f"INSERT INTO {table} SELECT '{DAY}', current_user")
    for _ in range(3):
        answer = ours.execute(f"SELECT site::name, pg_typeof(max(time)), site FROM {table} GROUP BY site", prepare=True)
        assert [it.type_code for it in answer.description] == [NAME, 2206, 25]
        assert answer.fetchall() == [("trefoil", "timestamp with time zone", "trefoil")]


@pytest.mark.parametrize("unit", ["second", "millisecond", "epoch"])
@pytest.mark.parametrize(
    "start", ["time '10:00'", "timestamp '1020-01-01'", "timestamptz '2420-01-01'", "g * interval '1 mon 1 day'"]
)
def test_date_part_has_the_last_digit_that_postgres_has(both, unit, start):
    query = f"SELECT date_part('{unit}', {start} + g * interval '1.234567 s') FROM generate_series(-999, 999) g ORDER BY g"
    assert run(both[0], query) == run(both[1], query)


def test_a_name_in_one_inserted_row_does_not_cut_the_text_in_another(both):
    ours, table = both[0], next(_names)
    run(ours, f"CREATE TABLE {table} (time timestamptz, site text, PRIMARY KEY (time, site))")
    run(ours, f"INSERT INTO {table} VALUES (now(), current_user), (now(), repeat('x', 70)), ('{DAY}', '{'y' * 80}')")
    assert run(ours, f"SELECT length(site) FROM {table} ORDER BY 1") == [[b"7"], [b"70"], [b"80"]]


def test_cbrt_has_the_last_digit_that_postgres_has(both):
    query = "SELECT cbrt(g), ||/ (g / 7e200::float8), cbrt(g * 1e300::float8) FROM generate_series(-999, 999) g ORDER BY g"
    assert run(both[0], query) == run(both[1], query)


@pytest.mark.parametrize(
    "query",
    [
        *("SHOW session_authorization", "SELECT system_user", "SELECT * FROM current_user"),
        "SELECT pg_catalog.current_user()",
        *("SELECT U&'d!0061t' UESCAPE '!'", "SELECT timestamptz '2020-07-01 00:00 WIB'"),
        "SELECT date '5874897-01-01' IN (now(), localtimestamp)",
        *("SELECT date '5874897-01-01' = ANY (ARRAY[now()])", "SELECT timestamp '2020-07-01' AT TIME ZONE 'WIB'"),
        *("SELECT to_timestamp('2020 WIB', 'YYYY TZ')", "SELECT * FROM current_date"),
        *("SELECT nullif(pg_typeof(1), pg_typeof(true))", "SELECT least(pg_typeof(1), pg_typeof(user))"),
        *(f"SELECT pg_typeof({it})::text" for it in ("ARRAY[user]", "array_agg(user)", "ARRAY(SELECT user)", "(ARRAY[user])[1]")),
        *(f"SELECT pg_typeof({it})::text" for it in ("array_prepend(user, '{}')", "user || ARRAY['a']", "ARRAY[pg_typeof(1)]")),
        *("SELECT pg_typeof(1) = ANY ('{23}')", "SELECT 'int4' UNION SELECT pg_typeof(1)", "SELECT coalesce('int4', pg_typeof(1))"),
        *(f"SELECT power(10::numeric, {digits}) > 0" for digits in (3000, 20000, 131071)),
    ],
)
def test_a_rare_form_that_postgres_takes_is_answered_or_refused_as_unsupported(both, query):
    for connection in both:
        run(connection, "SET TimeZone = 'Asia/Jakarta'")
    assert outcome(both[0], query) in (run(both[1], query), "0A000")


@pytest.mark.parametrize(
    "condition",
    [
        "time >= $1 AND time < $1 + interval '1 day'",
        "time BETWEEN $1 AND $1 + interval '1 day'",
        "time <= $1 AND time > $1 - interval '1 day'",
        "time >= $1::date AND time < $1 + 1",
    ],
)
def test_a_parameter_that_was_used_as_a_time_stays_one_in_a_sum(both, condition):
    (ours, theirs), table = both, next(_names)
    rows = "SELECT timestamptz '2020-04-03Z' + k * interval '1 hour' AS time, k FROM generate_series(0, 95) k"
    run(ours, f"CREATE TABLE {table} (time timestamptz, k int, PRIMARY KEY (time, k))")
    run(ours, f"INSERT INTO {table} {rows}")
    query = f"SELECT k FROM {{}} WHERE {condition} ORDER BY k"
    for day in (b"2020-04-04", b"2020-04-06", b"2020-04-05"):
        expected = run(theirs, query.format(f"({rows}) x"), [day])
        assert expected and run(ours, query.format(table), [day]) == expected
    run(ours, f"DELETE FROM {table} WHERE {condition}", [day])
    assert run(ours, f"SELECT k FROM {table} ORDER BY k") == [[b"%d" % k] for k in range(96) if [b"%d" % k] not in expected]


@pytest.mark.parametrize("use", ["t >= $1", "$1 <= t", "t BETWEEN $1 AND '2021-01-01'", "t >= $1::timestamptz"])
def test_a_parameter_that_is_a_time_stays_one_in_a_subquery(both, use):
    sql = f"""SELECT count(*) FROM generate_series(timestamptz '2019-12-30', '2020-01-05', '1 hour') t
        WHERE {use} AND EXISTS (SELECT FROM generate_series(1, 2) WHERE t < $1 + interval '1 day')"""
    assert [run(it, sql, [b"2020-01-01"]) for it in both] == [[[b"24"]]] * 2


def test_an_unsigned_parameter_is_a_number(node):
    table = next(_names)
    node.sql(f"CREATE TABLE {table} (time timestamptz, k int, PRIMARY KEY (time, k))")
    node.sql(f"INSERT INTO {table} VALUES ('{DAY}', -1), ('{DAY}', 9)")
    by_flight(node, f"DELETE FROM {table} WHERE k > $1", one(5, pa.uint32()))
    assert node.sql(f"SELECT k FROM {table}") == [(-1,)]


def test_doubles_in_json_keep_every_bit(node):
    table, generator = next(_names), random.Random(1)
    sent = [generator.random() * 1000 for _ in range(500)]
    node.sql(f"CREATE TABLE {table} (time timestamptz, k int, v float8, PRIMARY KEY (time, k))")
    rows = ", ".join(f"('{DAY}', {k}, ${k + 1})" for k in range(len(sent)))
    by_http(node, f"INSERT INTO {table} VALUES {rows}", json.dumps(sent)[1:-1])
    assert [v for [v] in node.sql(f"SELECT v FROM {table} ORDER BY k")] == sent


@pytest.mark.parametrize("column", ["k", "v"])
def test_no_way_in_saves_a_zero_byte(node, column):
    table = next(_names)
    node.sql(f"CREATE TABLE {table} (time timestamptz, k text, v text, PRIMARY KEY (time, k))")
    texts = pa.array(["a", "a\0b"])
    for array in (texts, texts.dictionary_encode(), texts.cast(pa.large_string()), texts.cast(pa.string_view())):
        with pytest.raises(adbc_driver_flightsql.dbapi.Error, match="row 2.*zero bytes"):
            flight.ingest(node, table, pa.table({"time": [DAY] * 2, "k": ["a", "b"], "v": ["a", "b"]} | {column: array}))
    with pytest.raises(urllib.error.HTTPError, match="400"):
        by_http(node, f"INSERT INTO {table} VALUES ('{DAY}', $1 || '', $1 || '')", r'"\u0000"')
    assert node.sql(f"SELECT * FROM {table}") == []


def test_current_user_is_whoever_is_connected_whoever_planned_the_query(node):
    table, names = next(_names), "current_user, session_user, user, current_role"
    node.sql(f"CREATE TABLE {table} (time timestamptz, author text, PRIMARY KEY (time, author))")
    node.sql("CREATE USER wally PASSWORD 'wally-secret'")
    node.sql("GRANT writer TO wally")
    with node.connect() as first, node.connect(user="wally", password="wally-secret") as wally:
        for connection in (first, wally):
            connection.execute(f"INSERT INTO {table} VALUES ('{DAY}', current_user)")
        for connection, name in [(first, "trefoil"), (wally, "wally")] * 3:
            assert connection.execute(f"SELECT {names}").fetchall() == [(name,) * 4]
            assert connection.execute(f"SELECT max(author) FROM {table} WHERE author = current_user").fetchall() == [(name,)]
        wally.execute(f"DELETE FROM {table} WHERE author = current_user")
    assert node.sql(f"SELECT author FROM {table}") == [("trefoil",)]


@pytest.mark.parametrize("zone", ["America/Vancouver", "America/Edmonton", "Africa/Casablanca", "Europe/Chisinau", "Europe/Berlin"])
def test_the_rules_of_time_zones_are_current_wherever_a_time_is_converted(both, zone):
    ours, theirs = both
    table, times = next(_names), "generate_series(timestamptz '2026-03-01 00:30Z', '2026-12-31Z', '5 hours') t"
    for connection in both:
        run(connection, f"SET TimeZone = '{zone}'")
    query = f"SELECT t, t AT TIME ZONE '{zone}', t::date, t + interval '1 month', to_char(t, 'TZ OF'), {{}} FROM {times} ORDER BY 1"
    days = run(theirs, query.format("date_trunc('day', t)"))
    assert run(ours, query.format("date_trunc('day', t)")) == days
    assert run(ours, query.format(f"time_bucket('1 day', t, '{zone}')")) == days

    run(ours, f"CREATE TABLE {table} (time timestamptz, k int, PRIMARY KEY (time, k))")
    run(ours, f"INSERT INTO {table} VALUES ('2026-11-08 12:00:00', 1)")
    epoch = "SELECT extract(epoch FROM {})::bigint"
    assert run(ours, f"{epoch.format('time')} FROM {table}") == run(theirs, epoch.format("timestamptz '2026-11-08 12:00'"))

    noons = "generate_series(timestamptz '2026-09-01 12:00', '2026-11-30', '1 day') t"
    frames = f"SELECT count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING) FROM {noons} ORDER BY t"
    assert outcome(ours, frames) in (run(theirs, frames), "0A000")


@pytest.mark.parametrize("zone, hour", [("America/Winnipeg", 7), ("America/Inuvik", 6), ("America/Havana", 8)])
def test_zones_that_changed_after_the_oracle_was_built_have_the_rules_of_our_release(both, zone, hour):
    """By release 2026f, their clocks do not go back in November 2026."""
    assert run(both[0], f"SELECT timestamptz '2026-12-01 12:00Z' AT TIME ZONE '{zone}'") == [[b"2026-12-01 %02d:00:00" % hour]]


def test_minutes_begin_on_the_zones_clocks_where_its_offset_has_seconds(both):
    (ours, theirs), table = both, next(_names)
    rows = "SELECT timestamptz '1971-01-01Z' + n * interval '10 s' AS time, 1 AS k FROM generate_series(0, 17) n"
    run(ours, f"CREATE TABLE {table} (time timestamptz, k int, PRIMARY KEY (time, k))")
    run(ours, f"INSERT INTO {table} {rows}")
    for connection in both:
        run(connection, "SET TimeZone = 'Africa/Monrovia'")
    query = "SELECT date_trunc('minute', time), count(*) FROM {} GROUP BY 1 ORDER BY 1"
    assert run(ours, query.format(table)) == run(theirs, query.format(f"({rows}) x"))


QUERIES = [
    *("SELECT 0b11, 0o17, 0x1F, -0b1, 0b_1_0", "SELECT 1a", "SELECT 'a'\n'b'", "SELECT 'a' -- c\n 'b''c' AS x"),
    *(r"SELECT E'\v', E'\q', E'\xc3\xa9', E'\ud83d\ude00'", "SELECT E'a'\n'\\n'"),
    """SELECT x::"char" <> 't', x::"char" = 'two', x::"char" IN ('to', 'u'), x::"char"::text FROM (VALUES ('t1'), ('')) v(x)""",
    "SELECT length(repeat('é', 70)::name), repeat('x', 70)::name = '" + "x" * 64 + "'",
    "SELECT pg_typeof(pg_typeof(1)), pg_typeof(current_user), pg_typeof('a'::name), pg_typeof(1) IN ('int4', 'int8')",
    "SELECT x::int FROM (SELECT 2.5 x UNION SELECT 0.5 UNION ALL SELECT avg(n) FROM generate_series(4, 5) n) q ORDER BY 1",
    "SELECT x::int FROM (SELECT 2.5 x EXCEPT SELECT 1) q UNION ALL SELECT x::int FROM (SELECT 2.5 x UNION SELECT 2.5::float8) q ORDER BY 1",
    "SELECT x::int FROM unnest(ARRAY[0.5, 2.5]) x UNION ALL SELECT x::int FROM generate_series(0.5, 2.5, 1) x",
    "SELECT a::int[], a[1]::int, (a::float8[])[1]::int FROM (SELECT array_agg(x) a FROM (VALUES (2.5)) v(x)) q",
    "SELECT (percentile_disc(0.5) WITHIN GROUP (ORDER BY x))::int FROM (VALUES (2.5)) v(x)",
    "WITH RECURSIVE t(x, n) AS (SELECT 0.5, 0 UNION ALL SELECT x + 2, x::int FROM t WHERE x < 3) SELECT x::int, n FROM t ORDER BY 1",
    "SELECT y::int, (SELECT x::int), (SELECT x::float8::int) FROM (SELECT 2.5 x) a, LATERAL (SELECT x + 2 y) b",
    "SELECT (mode() WITHIN GROUP (ORDER BY x))::int, (ARRAY(SELECT 2.5))[1]::int FROM (SELECT 2.5 x) a",
    *("SELECT 1_000, 1_000.5, 1e1_0::bigint, 1_0e-0_1::int, 1_0-1", "SELECT 1_", "SELECT 1_0a"),
    "SELECT min(ARRAY[n]), max(ARRAY[n]) FROM (VALUES (NULL::int), (3)) v(n)",
    "SELECT min(a), max(a) FROM (VALUES (ARRAY[interval '1 month']), (ARRAY[interval '40 days'])) v(a)",
    "SELECT min(a), max(a) FROM (VALUES ('{1.0,5}'::numeric[]), ('{1.00,3}')) v(a)",
    "SELECT array_agg(DISTINCT x), sum(DISTINCT x), max(DISTINCT x) FROM (VALUES (1.50::numeric), (2.50), (2.50), (NULL)) v(x)",
    "SELECT sum(DISTINCT x), avg(DISTINCT x), array_agg(DISTINCT x) FROM (VALUES (interval '1 month'), ('36 hours')) v(x)",
    "SELECT g, sum(DISTINCT x) = 3 FROM (VALUES (1, 1.0::numeric), (1, 1.00), (1, 2), (2, 1), (2, 2)) v(g, x) GROUP BY 1 ORDER BY 1",
    "SELECT cardinality(array_agg(DISTINCT x)), count(DISTINCT (x, 1)), mode() WITHIN GROUP (ORDER BY x) = 2 "
    "FROM (VALUES (2.0::numeric), (2.00), (2), (1), (1)) v(x)",
    "SELECT '-Infinity'::numeric ^ 9007199254740993, '1.00000000000000000001'::numeric ^ 'Infinity', 'Infinity'::numeric ^ '1e-400'",
    "SELECT date '5874897-01-01' > now(), date '5874897-01-01' < timestamp 'infinity', date '300000-01-01' = localtimestamp",
    "SELECT to_char(1e308::float8, '99V99'), to_char(12, '99V99')",
    "SELECT t.current_date, t.localtime, t.current_catalog FROM (SELECT 1 AS current_date, 2 AS localtime, 3 AS current_catalog) t",
    "SELECT x::int, a.x::int FROM (VALUES (2.5)) a(x) JOIN (VALUES (2.5::float8)) b(x) USING (x)",
    "SELECT (x / 2)::int, a.x / 2, (a.x::float8 / 2)::int FROM (VALUES (5)) a(x) JOIN (VALUES (5.0)) b(x) USING (x)",
    f"SELECT length(coalesce(x::name, '{'z' * 70}')), length(greatest(x::name, '{'z' * 70}')), length(coalesce(x, '{'z' * 70}')) "
    "FROM (VALUES (NULL::text)) v(x)",
    "SELECT (y / 2)::int, (z / 2)::int FROM (SELECT x y, a.x::float8 z FROM (VALUES (5)) a(x) JOIN (VALUES (5.0)) b(x) USING (x)) q",
    f"SELECT CASE repeat('x', 70)::name WHEN '{'x' * 64}' THEN 1 END",
    """SELECT name 'it''s', ("char" 'ab')::text, name FROM (SELECT 1 AS name) t""",
    'SELECT t.user, t . USER + 1, user::text FROM (SELECT 1 AS "user") t WHERE t.user = 1',
]


@pytest.mark.parametrize("query", QUERIES)
def test_the_answer_is_postgres_own(both, query):
    ours, theirs = (outcome(connection, query) for connection in both)
    assert ours == theirs


@pytest.mark.parametrize("value", [r"'abc' LIKE 'b\'", "'a' LIKE 'a%' ESCAPE '%'", "to_char(2147483647, '99999999V99')", "'a'::\"char\"", "true::name", "ARRAY[current_user]"])
def test_what_postgres_answers_and_we_cannot_is_refused_as_unsupported(both, value):
    ours, theirs = (outcome(connection, f"SELECT {value}") for connection in both)
    assert ours == "0A000" and isinstance(theirs, list)


@pytest.mark.parametrize(
    "zone, name", [("Asia/Shanghai", "CST"), ("Asia/Kolkata", "IST"), ("Europe/Dublin", "IST"), (ZONE, "NZST"), (ZONE, "CST"), ("UTC", "IST")]
)
def test_an_abbreviation_is_first_one_of_the_connections_zone(both, zone, name):
    (ours, theirs), table = both, next(_names)
    for connection in both:
        run(connection, f"SET TimeZone = '{zone}'")
    run(ours, f"CREATE TABLE {table} (time timestamptz, year int, PRIMARY KEY (time, year))")
    for year in (1916, 1930, 2020):
        literal = f"'{year}-07-01 00:00 {name}'"
        query = f"""SELECT timestamptz {literal}, timestamp '{year}-07-01' AT TIME ZONE '{name}', to_timestamp('{year} {name}', 'YYYY TZ'),
            make_timestamptz({year}, 7, 1, 0, 0, 0, '{name}'), date_trunc('day', timestamptz '{year}-07-01 12:00Z', '{name}')"""
        [expected] = run(theirs, query)
        assert run(ours, query) == [expected]
    run(ours, f"INSERT INTO {table} VALUES ({literal}, {year})")
    assert run(ours, f"SELECT time FROM {table}") == [expected[:1]]
