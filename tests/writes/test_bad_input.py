"""Bad input gets its own error and saves nothing, and costs no node and no saved row."""

import contextlib
import random
import re
import socket
import struct
from datetime import datetime, timezone

import adbc_driver_manager
import psycopg
import pyarrow as pa
import pytest

from harness import flight, readings
from harness.wire import Wire, message, query

MIB = 1 << 20
SAVED = sorted(readings.grid(2))
GOOD = readings.row(100)

BAD_ROWS = {
    "null key": (GOOD._replace(site=None), "23502", "site"),
    "wrong type": (GOOD._replace(value="windy"), "22P02", "value"),
    "1970": (GOOD._replace(time=datetime(1970, 1, 1, tzinfo=timezone.utc)), "22008", "time"),
    "2100": (GOOD._replace(time=datetime(2100, 1, 1, tzinfo=timezone.utc)), "22008", "time"),
}


@pytest.fixture(scope="module")
def loaded(shared_cluster):
    shared_cluster.sql(readings.create())
    readings.copy(shared_cluster, SAVED)
    return shared_cluster


@pytest.fixture
def node(loaded):
    """After each test, every node must still serve exactly the rows that were saved before it."""
    yield loaded.node(1)
    for node in loaded.nodes:
        assert readings.read(node) == SAVED


@contextlib.contextmanager
def refused(sqlstate, saying=""):
    with pytest.raises(psycopg.Error) as raised:
        yield raised
    error = raised.value
    assert error.sqlstate == sqlstate and saying in str(error), f"{error.sqlstate}: {error}"
    assert error.diag.message_hint


def line(row):
    return ",".join("" if field is None else str(field) for field in row).encode() + b"\n"


def copy_csv(connection, *pieces, table="readings"):
    with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
        for piece in pieces:
            copy.write(piece)


@pytest.mark.parametrize("fault", BAD_ROWS)
def test_one_bad_row_refuses_the_whole_statement(node, fault):
    bad, sqlstate, column = BAD_ROWS[fault]
    with node.connect() as connection:
        for cursor in psycopg.Cursor(connection), psycopg.ClientCursor(connection):
            with refused(sqlstate, f'row 2, column "{column}"'):
                cursor.execute(*readings.insert_statement([GOOD, bad]))
        with refused(sqlstate, f'line 2, column "{column}"'):
            copy_csv(connection, line(GOOD), line(bad), line(GOOD))

    as_text = lambda row: row._replace(value=str(row.value))
    with pytest.raises(adbc_driver_manager.Error, match=f'{sqlstate}: row 2, column "{column}"'):
        flight.ingest(node, "readings", flight.arrow([as_text(GOOD), as_text(bad)]))


@pytest.mark.parametrize(
    "data, sqlstate",
    [
        (line(GOOD[:-1]), "22P04"),
        (line([*GOOD, "more"]), "22P04"),
        (line(GOOD).replace(b"s000", b'"s000'), "22P04"),
        (line(GOOD).replace(b"s000", b"\xff"), "22000"),
        (line(GOOD._replace(value="1e999")), "22003"),
        (b"x" * (17 * MIB), "54000"),
    ],
    ids=["short", "long", "open quote", "not UTF-8", "overflow", "endless line"],
)
def test_malformed_csv_is_refused_with_its_line(node, data, sqlstate):
    with node.connect() as connection:
        with refused(sqlstate, "line 3"):
            copy_csv(connection, line(GOOD) * 2, data)
        assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize(
    "statement, sqlstate",
    [
        (readings.create("other").replace("(time, site)", "(time, colour)"), "42703"),
        (readings.create("other").replace("shards", "shreds"), "22023"),
        (readings.create(), "42P07"),
        ("DROP TABLE readings, nowhere", "42P01"),
        ("INSERT INTO readings (time, value) VALUES (now(), 1)", "23502"),
        ("INSERT INTO readings SELECT time, region, site, model, turbine, NULL, 1 FROM readings", "23502"),
        ("UPDATE readings SET site = 'x' RETURNING *", "0A000"),
        ("BEGIN READ ONLY; DROP TABLE readings", "25006"),
        ("SET trefoil.routing = sideways", "22023"),
        ("SELECT 1" + " + 1" * 100_000, "54000"),
        ("SELECT " + "(" * 100_000, "54000"),
    ],
    ids=lambda value: value.strip()[:40],
)
def test_a_bad_statement_gets_its_own_sqlstate(node, statement, sqlstate):
    with refused(sqlstate):
        node.sql(statement)


@pytest.mark.parametrize("step", [" + value", "::real", " UNION ALL SELECT 1 FROM readings"])
def test_a_query_of_any_depth_is_answered_or_refused(node, step):
    start, end = ("SELECT 1 FROM readings", "") if "UNION" in step else ("SELECT value", " FROM readings")
    for depth in 50, 190, 490, 990, 3000:
        try:
            node.sql(start + step * depth + end)
        except psycopg.Error as error:
            assert error.sqlstate == "54000" and depth > 50, f"at {depth}: {error}"


def test_sql_cannot_touch_the_servers_files(node, tmp_path):
    secret, stolen = tmp_path / "secret.csv", tmp_path / "stolen.csv"
    secret.write_bytes(line(GOOD))
    for statement in [
        f"COPY readings FROM '{secret}' CSV",
        f"COPY readings TO '{stolen}'",
        f"COPY (SELECT 1) TO PROGRAM 'touch {stolen}'",
        f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{secret}'",
    ]:
        with refused("42501"):
            node.sql(statement)
    for statement in f"SELECT * FROM '{secret}'", f"EXPLAIN ANALYZE COPY readings TO '{stolen}'":
        with pytest.raises(psycopg.Error):
            node.sql(statement)
    assert not stolen.exists()


def test_an_oversized_message_is_refused_before_its_body_comes(node):
    with Wire(node) as wire:
        wire.send(b"Q", struct.pack("!I", 2**31 - 1))
        assert wire.sqlstate() == "54000"
    with node.connect() as connection:
        with refused("54000"):
            connection.execute(f"SELECT '{'x' * 65 * MIB}'")
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_an_oversized_flight_message_is_refused(node):
    data = flight.arrow([GOOD._replace(site="x" * 65 * MIB)])
    for compression in None, "zstd":
        options = pa.ipc.IpcWriteOptions(compression=compression)
        client, writer = flight.begin_upload(node, "readings", data.schema, write_options=options)
        with client, pytest.raises(pa.ArrowException, match="54000"), writer:
            writer.write_table(data)


def test_garbage_gets_a_protocol_error(node):
    with Wire(node, greet=False) as wire:
        wire.send(b"GET / HTTP/1.1\r\n\r\n")
        assert wire.sqlstate() == "08P01"
    for garbage in b"Q\0\0\0\0", b"Q\xff\xff\xff\xff", message(b"?"), message(b"B", b"\0\0\xff"):
        with Wire(node) as wire:
            wire.send(garbage)
            assert wire.sqlstate() == "08P01"


def test_damaged_messages_cost_nothing_but_their_statement(node):
    rng = random.Random(2)
    sound = [
        (b"P", b"\0SELECT $1::int, $2\0\0\2\0\0\0\x17\0\0\x03\xef"),
        (b"B", b"\0\0\0\1\0\1\0\2\0\0\0\4\0\0\0\7\0\0\0\x0c" + bytes(12) + b"\0\0"),
        (b"D", b"P\0"),
        (b"E", b"\0\0\0\0\0"),
    ]
    with Wire(node) as wire:
        for _ in range(1000):
            bodies = [bytearray(body) for _, body in sound]
            victim = rng.choice(bodies)
            at = rng.randrange(len(victim))
            victim[at : at + rng.randint(0, 2)] = rng.randbytes(rng.randint(0, 2))
            wire.send(*(message(tag, body) for (tag, _), body in zip(sound, bodies)), message(b"S"))
            assert not any(b"CXX000" in body for _, body in wire.until(b"Z"))


def test_a_client_that_vanishes_mid_copy_saves_nothing(node):
    with Wire(node) as wire:
        wire.send(query("COPY readings FROM STDIN CSV"))
        wire.until(b"G")
        wire.send(message(b"d", line(GOOD) * 20_000))
        # The node's answer to the end of the stream shows that it has dealt with the COPY.
        wire.socket.shutdown(socket.SHUT_WR)
        assert wire.sqlstate() == "08P01"


def test_a_copy_that_the_client_gives_up_saves_nothing(node):
    with Wire(node) as wire:
        wire.send(query("COPY readings FROM STDIN CSV"), message(b"d", line(GOOD)), message(b"f", b"no\0"))
        assert wire.sqlstate() == "57014"


def test_an_ingest_that_is_cancelled_saves_nothing(node):
    # Whole ingests of what is already there let the node deal with each step of the other.
    resend = lambda: flight.ingest(node, "readings", flight.arrow(SAVED))
    for _ in range(5):
        with flight.unfinished_upload(node, "readings", flight.arrow([GOOD])) as cancel:
            resend()
            cancel()
            resend()


def test_ingest_never_creates_or_replaces_a_table(node):
    for mode in "create", "replace":
        with pytest.raises(adbc_driver_manager.Error, match="0A000"):
            flight.ingest(node, "readings", flight.arrow([GOOD]), mode)
    with pytest.raises(adbc_driver_manager.Error, match="42P01"):
        flight.ingest(node, "nowhere", flight.arrow([GOOD]))


def long_lines(count):
    """Lines of exactly a kibibyte, each with a key of its own."""
    return b"".join(f"{readings.at(0)},{n},".ljust(1023, "x").encode() + b"\n" for n in range(count))


def create_long(node, name):
    node.sql(f"CREATE TABLE {name} (time timestamptz, n int, note text, PRIMARY KEY (time, n))")


def test_a_copy_of_64_mib_is_checked_whole(node):
    create_long(node, "whole")
    with node.connect() as connection, refused("22P04", "line 65536"):
        copy_csv(connection, long_lines(65535), line([readings.at(0), 1]).rjust(1024), table="whole")
    assert node.value("SELECT count(*) FROM whole") == 0


def test_a_longer_copy_with_a_bad_line_saves_nothing(node):
    create_long(node, "longer")
    with node.connect() as connection, refused("22P02", "line 70001"):
        copy_csv(connection, long_lines(70_000), b"nonsense\n", table="longer")
    assert node.value("SELECT count(*) FROM longer") == 0


def test_a_long_insert_select_is_checked_whole(node):
    create_long(node, "selected")
    select = "SELECT now(), nullif(value, {}), repeat('x', 1000) FROM generate_series(1, 80000)"
    with refused("23502"):
        node.sql(f"INSERT INTO selected {select.format(80000)}")
    assert node.value("SELECT count(*) FROM selected") == 0
    node.sql(f"INSERT INTO selected {select.format(0)}")
    assert node.sql("SELECT count(*), count(DISTINCT time) FROM selected") == [(80000, 1)]
