"""Savepoints, cursors, PREPARE, set_config and batches of inserts, as drivers use them."""

import itertools
import struct

import psycopg
import psycopg2
import psycopg2.extras
import pytest
from psycopg import errors

from harness import readings, wait_until
from harness.conversation import converse
from harness.wire import Wire, message, query

_names = itertools.count()
SYNC = message(b"S")


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def connection(node):
    with node.connect() as connection:
        yield connection


def new_table(node):
    name = f"readings_{next(_names)}"
    node.sql(readings.create(name, shards=1))
    return name


@pytest.fixture
def table(node):
    return new_table(node)


def insert(table):
    return f"INSERT INTO {table} VALUES (%s, %s, %s, %s, %s, %s, %s)"


def value(connection, sql, parameters=None):
    return connection.execute(sql, parameters).fetchone()[0]


def test_a_savepoint_undoes_an_error_and_a_setting_after_a_write(node, connection, table):
    with connection.transaction():
        connection.execute(insert(table), readings.row(0))
        with pytest.raises(errors.NotNullViolation), connection.transaction():
            connection.execute("SET trefoil.routing = round_robin")
            connection.execute(insert(table), readings.row(1)._replace(site=None))
        assert value(connection, "SHOW trefoil.routing") == "adaptive"
        with connection.transaction():
            connection.execute(insert(table), readings.row(2))
    assert readings.read(node, table) == [readings.row(0), readings.row(2)]


@pytest.mark.parametrize(
    "steps",
    [
        "SAVEPOINT a; write; ROLLBACK TO a",
        "SAVEPOINT a; write; SAVEPOINT b; ROLLBACK TO a",
        "SAVEPOINT a; SAVEPOINT b; write; RELEASE b; ROLLBACK TO SAVEPOINT a",
        "SAVEPOINT a; write; SAVEPOINT a; RELEASE SAVEPOINT a; ROLLBACK TO a",
        "write; SAVEPOINT a; ROLLBACK TO a; ROLLBACK",
        "write; SAVEPOINT a; RELEASE a; ROLLBACK",
    ],
)
def test_a_rollback_undoes_a_write(node, connection, table, steps):
    for step in ["BEGIN", *steps.split("; "), "COMMIT"]:
        connection.execute(*((insert(table), readings.row()) if step == "write" else (step,)))
    assert readings.read(node, table) == []


#: Each is a conversation whose answers, command tags and SQLSTATEs must be PostgreSQL's.
CONVERSATIONS = {
    "savepoints": """
        SAVEPOINT a | BEGIN | SET application_name = 'one' | SAVEPOINT a | SET LOCAL application_name = 'two'
        | SAVEPOINT b | SELECT 1 / 0 | RELEASE b | ROLLBACK TO a | SHOW application_name | ROLLBACK TO b
        | ROLLBACK TO SAVEPOINT a | RELEASE a | COMMIT | SHOW application_name""",
    "cursors": """
        DECLARE c CURSOR FOR SELECT 1 | BEGIN
        | DECLARE c NO SCROLL CURSOR FOR SELECT n FROM generate_series(1, 20000) AS s(n) ORDER BY 1
        | FETCH c | FETCH 2 FROM c | MOVE FORWARD 9000 IN c | FETCH NEXT FROM c | FETCH RELATIVE 3 c
        | FETCH ABSOLUTE 19997 c | SAVEPOINT a | DECLARE c CURSOR FOR SELECT 1 | FETCH c | ROLLBACK TO a
        | FETCH ALL c | FETCH c | MOVE ALL c | CLOSE c | FETCH c | ROLLBACK""",
    "held cursors": """
        BEGIN | DECLARE h CURSOR WITH HOLD FOR VALUES ('a'), ('b') | DECLARE c CURSOR FOR SELECT 1 | COMMIT
        | FETCH h | FETCH c | FETCH h | CLOSE ALL | FETCH h""",
    "prepared statements": """
        PREPARE p (int, text) AS SELECT $1 + 1 AS n, upper($2) | EXECUTE p (1 + 1, 'a''b') | EXECUTE p ('7', NULL)
        | EXECUTE p (1) | PREPARE p AS SELECT 1 | SET TIME ZONE 'Asia/Tokyo'
        | PREPARE t (timestamptz) AS SELECT $1 AS t | EXECUTE t ('2027-01-01 09:00') | DEALLOCATE p
        | EXECUTE p (1, 'a') | DISCARD ALL | EXECUTE t (now())""",
    "set_config": """
        SELECT set_config('app.site', 'it''s', false), pg_catalog.current_setting('app.site') | BEGIN
        | SELECT set_config('TimeZone', 'Asia/Tokyo', true) AS zone | SHOW timezone | COMMIT | SHOW timezone
        | SHOW app.site | RESET app.site | SHOW app.site | SELECT set_config('no_such', 'x', false)
        | SELECT current_setting('app.other', true), 'set_config(' AS text | UNLISTEN * | DISCARD TEMP""",
}


@pytest.mark.parametrize("binary", [False, True], ids=["simple", "extended"])
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_a_conversation_goes_as_with_postgres(connection, postgres, name, binary):
    with postgres.connect() as oracle:
        expected = list(converse(oracle, CONVERSATIONS[name], binary=binary))
    assert list(converse(connection, CONVERSATIONS[name], binary=binary)) == expected


def test_set_config_takes_parameters_and_is_refused_where_it_might_not_run_once(connection):
    assert value(connection, "SELECT set_config(%s, %s, %s)", ["trefoil.shortcuts", "false", False]) == "off"
    assert value(connection, "SELECT current_setting(%s)", ["trefoil.shortcuts"]) == "off"
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute("SELECT set_config('trefoil.shortcuts', 'on', false) WHERE false")
    assert value(connection, "SHOW trefoil.shortcuts") == "off"


@pytest.mark.parametrize("driver", [psycopg, psycopg2])
def test_a_drivers_named_cursor_reads_one_snapshot(node, table, driver):
    rows = readings.grid(10)
    readings.copy(node, rows, table)
    with driver.connect(node.url) as connection, connection.cursor("mine") as cursor:
        cursor.execute(f"SELECT * FROM {table} WHERE value >= %s", [0])
        first = cursor.fetchmany(3)
        readings.copy(node, readings.grid(range(10, 12)), table)
        assert sorted(first + list(cursor)) == sorted(rows)


def test_a_cursor_refuses_to_go_back(connection):
    connection.execute("DECLARE c CURSOR WITH HOLD FOR VALUES (1), (2), (3); MOVE 2 c")
    for sql in ["FETCH PRIOR c", "FETCH FIRST c", "MOVE -1 c", "DECLARE d SCROLL CURSOR WITH HOLD FOR SELECT 1"]:
        with pytest.raises(errors.FeatureNotSupported, match="only scan forward"):
            connection.execute(sql)
    assert value(connection, "FETCH c") == 3


def test_execute_runs_a_prepared_insert(node, connection, table):
    connection.execute(f"PREPARE put AS INSERT INTO {table} VALUES ($1, $2, $3, $4, $5, $6, $7)")
    psycopg.ClientCursor(connection).executemany("EXECUTE put (%s, %s, %s, %s, %s, %s, %s)", readings.grid(1, 2))
    assert readings.read(node, table) == sorted(readings.grid(1, 2))


def log_entries(node, table):
    return node.value("SELECT max(applied_index) FROM system.replicas WHERE table_name = %s", [table])


def by_executemany(**options):
    def write(node, table, rows):
        with node.connect(**options) as connection:
            connection.cursor().executemany(insert(table), rows)

    return write


def by_one_message(node, table, rows):
    with psycopg2.connect(node.url) as connection:
        psycopg2.extras.execute_batch(connection.cursor(), insert(table), rows, page_size=1000)


@pytest.mark.parametrize(
    "write",
    [by_executemany(), by_executemany(prepare_threshold=None), by_one_message],
    ids=["prepared", "unnamed", "simple"],
)
def test_a_batch_takes_few_log_entries_and_its_last_row_of_a_key_wins(node, table, write):
    rows = readings.grid(50)
    write(node, table, [row._replace(value=-1.0) for row in rows[:10]] + rows)
    assert readings.read(node, table) == sorted(rows)
    assert log_entries(node, table) < len(rows) / 20


@pytest.mark.parametrize("bad", [{"value": "windy"}, {"sensor": None}, {"time": readings.at(-10**8)}], ids=str)
def test_a_bad_row_undoes_its_batch(node, connection, table, bad):
    rows = readings.grid(2)
    sent = [*rows[:100], rows[100]._replace(turbine="new", **bad), *rows[101:]]
    with pytest.raises((errors.DataError, errors.IntegrityError)):
        connection.cursor().executemany(insert(table), sent)
    assert readings.read(node, table) == []


def test_a_pipeline_reads_its_own_inserts_into_several_tables(node, connection, table):
    other = new_table(node)
    with connection.pipeline():
        for second, target in enumerate([table, table, other, table]):
            connection.execute(insert(target), readings.row(second))
        counted = connection.execute(f"SELECT count(*) FROM {table}")
        connection.execute(insert(other), readings.row(5))
        connection.execute(f"INSERT INTO {other} VALUES (now(), 'r', 's', 'm', 't', 'x', (SELECT count(*) FROM {other}))")
    assert counted.fetchone() == (3,)
    assert [row.value for row in readings.read(node, other)] == [0, 0, 2]


def pipelined_inserts(table, seconds):
    for second in seconds:
        sql = f"INSERT INTO {table} VALUES ('{readings.at(second)}', 'r', 's', 'm', 't', 'x', 1)"
        yield message(b"P", b"\0" + sql.encode() + b"\0\0\0")
        yield from (message(b"B", bytes(8)), message(b"E", b"\0" + struct.pack("!I", 0)))


def test_a_batch_is_saved_at_its_sync(node, table):
    with Wire(node) as wire:
        wire.send(*pipelined_inserts(table, range(3)), message(b"H"))
        assert [wire.until(b"C")[-1][1] for _ in range(3)] == [b"INSERT 0 1\0"] * 3
        assert readings.read(node, table) == []
        wire.send(SYNC)
        assert wire.tags() == b"Z"
        assert len(readings.read(node, table)) == 3


@pytest.mark.parametrize("last", [message(b"H"), SYNC], ids=["flush", "sync"])
def test_the_last_few_bytes_of_a_batch_that_trickles_in_are_answered(node, table, last):
    with Wire(node) as wire:
        for second in range(30):
            wire.send(*pipelined_inserts(table, [second]))
            # Meanwhile the node has nothing to read, and waits for many rows.
            readings.read(node, table)
        wire.send(last)
        assert [wire.until(b"C")[-1][1] for _ in range(30)] == [b"INSERT 0 1\0"] * 30
        if last != SYNC:
            wire.send(SYNC)
        wire.until(b"Z")
    assert len(readings.read(node, table)) == 30


def test_no_batch_is_reported_as_saved_without_a_majority(cluster):
    node = cluster.node(1)
    table = new_table(node)
    with Wire(node) as wire:
        wire.send(*pipelined_inserts(table, [0]), SYNC, query("SET statement_timeout = '2s'"))
        assert (wire.tags(), wire.tags()) == (b"12CZ", b"CZ")
        with cluster.node(2).paused(), cluster.node(3).paused():
            # More replies than are usually gathered before they are sent.
            wire.send(*pipelined_inserts(table, range(1, 5000)), SYNC)
            assert wire.tags().endswith(b"EZ")
