"""No request, and no way of keeping a connection, takes a node's memory, descriptors or cores."""

import contextlib
import http.client
import resource
import select
import socket
import ssl
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor, as_completed, wait

import adbc_driver_manager
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.flight
import pytest

from harness import PATIENCE, eventually, flight, wait_until
from harness.command import BINARY, environment
from harness.container import MIB, check_peaks
from harness.wire import Wire, message, query

TABLE = "CREATE TABLE t (time timestamptz, k int, v float8, note text, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')"
SYNC = message(b"S")
#: Kinds of frame in HTTP/2.
DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8


def fill(cluster, rows):
    cluster.sql(TABLE)
    cluster.sql(f"INSERT INTO t (time, k, v) SELECT timestamptz '2026-06-01' + g * interval '1 ms', 1, g FROM generate_series(1, {rows}) g")


def post(node, path, body):
    """The status, and the length of the answer."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=PATIENCE)) as connection:
        connection.request("POST", path, body)
        response = connection.getresponse()
        return response.status, sum(map(len, iter(lambda: response.read(MIB), b"")))


def is_prepared(wire, name, sql):
    wire.send(message(b"P", f"{name}\0{sql}\0\0\0".encode()), SYNC)
    return b"E" not in wire.tags()


def nulls(count):
    return pa.Array.from_buffers(pa.null(), count, [None])


def one_list(values):
    return pa.LargeListArray.from_arrays([0, len(values)], values)


def coded(rows, values):
    return pa.DictionaryArray.from_arrays(pa.array(np.zeros(rows, "int64")), values, safe=False)


def do_put(node, command, data, **options):
    """The server's reply."""
    options = pa.flight.FlightCallOptions(write_options=pa.ipc.IpcWriteOptions(allow_64bit=True, **options))
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client:
        writer, reader = client.do_put(pa.flight.FlightDescriptor.for_command(command), data.schema, options)
        with writer:
            writer.write_table(data)
            writer.done_writing()
            return reader.read()


def do_get(node, ticket):
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client:
        return client.do_get(pa.flight.Ticket(ticket)).read_all()


def prepared(body):
    return flight._field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandPreparedStatementQuery") + flight._field(2, body)


def test_an_array_that_takes_no_bytes_is_refused(small):
    node = small.node(1)
    node.sql(TABLE)
    data = pa.table({"time": ["2026-06-01"], "k": coded(1, nulls(1 << 56))})
    with pytest.raises(pa.ArrowInvalid, match="22P03"):
        do_put(node, flight.command("StatementIngest", "t", field=2), data)

    statement = prepared(flight._field(1, flight._field(1, b"SELECT count(*) FROM t WHERE note = ANY ($1)")))
    for values in [nulls(2**31 - 1), coded(1, nulls(1 << 50)), coded(50_000, pa.array(["x" * 100_000])), pa.array(np.ones(1 << 27, bool))]:
        with pytest.raises(pa.ArrowInvalid, match="22P03|54000"):
            do_get(node, prepared(do_put(node, statement, pa.table({"p": one_list(values)}), compression="zstd").to_pybytes()))
    assert node.value("SELECT count(*) FROM t") == 0


def test_a_long_handle_or_pattern_is_refused(small):
    for ticket in [prepared(flight._field(1, b"\x12\0" * (8 * MIB))), flight.command("GetDbSchemas", "_%" * (2 * MIB), field=2)]:
        with pytest.raises(pa.ArrowInvalid, match="54000"):
            do_get(small.node(1), ticket)


def test_little_is_read_from_a_stranger_by_flight(up):
    node = up(1, secure=True).node(1)
    context = ssl.create_default_context(cafile=node.authorities)
    context.set_alpn_protocols(["h2"])
    plain = socket.create_connection(("127.0.0.1", node.flight_port), PATIENCE)
    with context.wrap_socket(plain, server_hostname="localhost") as stranger, pytest.raises(OSError):
        stranger.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + flight._frame(4, 0, 0))
        stranger.settimeout(3)
        # Frames of an unknown kind, which a server reads and ignores. The kernel's buffers hold a few MiB.
        for _ in range(4096):
            stranger.sendall(flight._frame(0x7F, 0, 0, bytes(16 << 10)))


def test_connections_leave_a_node_the_descriptors_that_it_needs(unstarted):
    cluster, most = unstarted(1), 1024
    node = cluster.node(1)
    node.init()
    arguments = ["node", "--id", 1, "--base-port", node.port, "--data-dir", node.data, "--pid-file", node.dir / "pid", "--threads", 2, "--memory", "1GiB"]
    limit = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with open(node.dir / "log", "a") as log:
        cluster.processes.append(subprocess.Popen([BINARY, *map(str, arguments)], env=environment(None), stdout=log, stderr=log, preexec_fn=limit))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    eventually(lambda: node.sql(TABLE.replace("TABLE", "TABLE IF NOT EXISTS")))

    with node.connect() as writer, contextlib.ExitStack() as others:
        with pytest.raises(psycopg.OperationalError, match="limit on open files"):
            for _ in range(most):
                others.enter_context(node.connect(connect_timeout=10))
        for port in [node.port, node.http_port, node.flight_port, node.peer_port] * 100:
            others.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))
        for day in range(1, 6):
            writer.execute(f"INSERT INTO t VALUES ('2026-06-0{day}', 1); CHECKPOINT")
        assert writer.execute("SELECT count(*) FROM t").fetchone() == (5,)


def test_a_small_node_takes_only_as_many_connections_as_it_has_memory_for(up):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = up(1, memory="512MiB").node(1)
    with contextlib.ExitStack() as held, pytest.raises(psycopg.OperationalError, match="connections"):
        for _ in range(1100):
            held.enter_context(node.connect())


def test_what_connections_keep_has_one_limit_for_the_node(small):
    node = small.node(1)
    node.sql(TABLE)
    with Wire(node) as wire:
        assert not all(is_prepared(wire, f"s{n}", "SELECT $65535::int") for n in range(500))

    long = "INSERT INTO t (time, k) VALUES ('2026-06-01', 1 /*" + "x" * (30 * MIB) + "*/)"
    with contextlib.ExitStack() as wires:
        assert not all(is_prepared(wires.enter_context(Wire(node)), "", long) for _ in range(40))
        assert node.value("SELECT %s::int", [7]) == 7
    with Wire(node) as wire:
        wait_until(lambda: is_prepared(wire, "", long), "the closed connections have given their memory back")


def test_a_cached_plans_answer_is_sent_in_pieces(small):
    node, rows = small.node(1), 19_000
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    node.sql(f"INSERT INTO t SELECT timestamptz '2026-06-01' + g * interval '1 ms', repeat('x', 2000) FROM generate_series(1, {rows}) g")
    sql = f"SELECT {', '.join(['k'] * 32)} FROM t"
    for _ in range(3):
        status, length = post(node, "/sql?format=csv", sql)
        assert (status, length // (32 * 2001)) == (200, rows)


def test_cursors_over_a_cached_plan_are_counted(small):
    fill(small, 15_000)
    sql = f"SELECT {', '.join(f'v + {n}' for n in range(100))} FROM t"
    for _ in range(3):
        small.sql(sql)
    with contextlib.ExitStack() as connections, contextlib.suppress(psycopg.errors.InsufficientResources, psycopg.errors.OutOfMemory, psycopg.errors.QueryCanceled):
        for _ in range(3):
            connection = connections.enter_context(small.connect(options="-c statement_timeout=5s"))
            for n in range(60):
                connection.execute(f"DECLARE c{n} CURSOR WITH HOLD FOR {sql}")
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) == 15_000


def test_a_plan_with_a_long_constant_or_a_slow_function_is_not_cached(small):
    fill(small, 10)
    for column, is_cached in [("v + 1", True), ("repeat('x', 3000000)", False), ("gcd(k, 12345)", False)]:
        sql = f"SELECT {column} FROM t WHERE k = -1"
        ran = lambda: small.sql(sql) == [] and small.value("SELECT bool_or(plan = 'cached') FROM system.queries WHERE sql = %s", [sql])
        if is_cached:
            wait_until(ran, "a plan has been cached")
        else:
            assert not any(ran() for _ in range(8))


def test_a_cached_plan_leaves_many_slow_calls_to_a_worker(up):
    """A time-out or a cancel kills a worker, and cannot stop the last steps of a cached plan."""
    cluster = up(1)
    cluster.sql(TABLE)
    cluster.sql("INSERT INTO t (time, k) SELECT timestamptz '2026-06-01' + g * interval '1 ms', g FROM generate_series(1, 19000) g")
    ages = ", ".join(f"age(max(time), timestamptz '{year}-01-01')" for year in range(1001, 1021))

    def is_cached(name, groups):
        start = f"SELECT k AS {name} FROM t WHERE k <= {groups} GROUP"
        assert eventually(lambda: cluster.sql(f"{start} BY k HAVING greatest({ages}) IS NULL")) == []
        return cluster.value("SELECT bool_or(plan = 'cached') FROM system.queries WHERE starts_with(sql, %s)", [start])

    # A query whose first planning was slow is never cached, so a busy host may need another.
    name = next(name for name in map("k{}".format, range(50)) if any(is_cached(name, 10) for _ in range(4)))
    assert [is_cached(name, 19_000) for _ in range(3)] == [False] * 3


def test_numerics_that_are_short_to_send_and_slow_to_read_are_refused(small):
    array = b"{" + b",".join([b"9e16000"] * 1000) + b"}"
    with Wire(small.node(1)) as wire:
        assert is_prepared(wire, "", "SELECT cardinality($1::numeric[])")
        wire.send(message(b"B", b"\0\0\0\0\0\1" + struct.pack("!I", len(array)) + array + b"\0\0"), SYNC)
        assert wire.tags() == b"EZ"
    assert small.value("SELECT length(%s::numeric::text)", ["9e16000"]) == 16001


def test_a_time_out_stops_a_query_whose_client_has_stopped_reading(small):
    sql = b"SELECT g, repeat('x', 200) FROM generate_series(1, 1000000000) g"
    with socket.create_connection(("127.0.0.1", small.node(1).http_port), PATIENCE) as client:
        client.sendall(b"POST /sql?statement_timeout=5000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s" % (len(sql), sql))
        client.recv(20)
        running = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system.%'"
        wait_until(lambda: small.value(running) == 0, "the query has ended", 45)


def test_messages_that_have_stalled_keep_no_writer_out(small):
    node = small.node(1)
    node.sql(TABLE)
    used = "SELECT used_bytes FROM system.memory WHERE share = 'messages'"
    with contextlib.ExitStack() as stalled:
        for _ in range(200):
            client = stalled.enter_context(socket.create_connection(("127.0.0.1", node.http_port)))
            client.sendall(b"POST /sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8\r\n\r\nS")
        for _ in range(3):
            stalled.enter_context(Wire(node)).send(b"Q" + struct.pack("!I", 2 * MIB) + b" " * (MIB - 20_000))
        wait_until(lambda: node.value(used) > MIB, "the messages have taken their share")
        batch = "\n".join(f"t,k={k} v=1500" for k in range(60_000))
        wait_until(lambda: post(node, "/api/v2/write", batch)[0] == 204, "a write is saved", 45)


def test_a_load_that_has_stalled_keeps_no_writer_out_for_long(small):
    node = small.node(1)
    node.sql(TABLE)
    rows = b"".join(b"2026-06-01\t1\t%d\t%s\n" % (n, b"x" * 1000) for n in range(1000))

    def copy(wire):
        wire.send(query("COPY t FROM STDIN"), *[message(b"d", rows)] * 40)

    def is_saved():
        with Wire(node) as wire:
            copy(wire)
            wire.send(message(b"c"))
            return b"E" not in wire.tags()

    with Wire(node) as stalled:
        copy(stalled)
        wait_until(is_saved, "another large load is saved", 75)


def test_half_sent_calls_have_one_limit_for_the_node(small):
    headers = flight.put_frames(b"")[0].split(flight._frame(4, 0, 0))[1][9:]
    body = struct.pack("!BI", 0, MIB) + bytes(59_000)
    calls = b"".join(flight._frame(1, 4, call, headers) + flight._frame(0, 0, call, body) for call in range(1, 500, 2))

    def read_until(frames, kind):
        while True:
            head = frames.read(9)
            frames.read(int.from_bytes(head[:3], "big"))
            if head[3] == kind:
                return

    with contextlib.ExitStack() as peers:
        for _ in range(40):
            peer = peers.enter_context(socket.create_connection(("127.0.0.1", small.node(1).flight_port), 30))
            frames = peers.enter_context(peer.makefile("rb"))
            peer.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + flight._frame(4, 0, 0))
            read_until(frames, WINDOW_UPDATE)
            peer.sendall(flight._frame(4, 1, 0) + calls)
        # The answer to such a call can only be a refusal.
        read_until(frames, HEADERS)
        with flight.connect(small.node(1)) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT 1")
            assert cursor.fetchall() == [(1,)]


class Http2:
    """A connection for Flight SQL that never lets the node send more than its first window."""

    def __init__(self, node, stack):
        self.peer = stack.enter_context(socket.create_connection(("127.0.0.1", node.flight_port), PATIENCE))
        self.frames = stack.enter_context(self.peer.makefile("rb"))
        self.peer.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + flight._frame(SETTINGS, 0, 0))
        #: What a call may send before it is read.
        self.window = dict(struct.iter_unpack("!HI", self.read_until(SETTINGS)))[4]
        self.read_until(WINDOW_UPDATE)
        self.peer.sendall(flight._frame(SETTINGS, 1, 0))

    def read_until(self, kind, stream=0):
        while True:
            length, (found, _, of) = int.from_bytes(self.frames.read(3), "big"), struct.unpack("!BBI", self.frames.read(6))
            body = self.frames.read(length)
            if (found, of) == (kind, stream):
                return body

    def call(self, method, stream, body, ends):
        headers = flight.put_frames(b"")[0].split(flight._frame(SETTINGS, 0, 0))[1][9:].replace(b"DoPut", method)
        pieces = [flight._frame(DATA, 0, stream, body[at : at + 16384]) for at in range(0, len(body), 16384)]
        self.peer.sendall(b"".join([flight._frame(HEADERS, 4, stream, headers), *pieces, flight._frame(DATA, 1, stream) * ends]))


@pytest.mark.peak_memory
def test_calls_that_wait_with_full_windows_fit_the_smallest_node(small):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        for peer in [Http2(small.node(1), stack) for _ in range(1000)]:
            peer.call(b"DoPut", 1, struct.pack("!BI", 0, 8 * MIB).ljust(peer.window, b"\0"), ends=False)
            peer.peer.sendall(flight._frame(PING, 0, 0, bytes(8)))
            peer.read_until(PING)
        check_peaks(small)


def check_that_one_is_refused(calls, pool):
    """Waits for the first reply to these unfinished calls, and ends them."""
    replies = {pool.submit(reader.read): writer for writer, reader in calls}
    refused = replies[next(as_completed(replies))]
    for writer, _ in calls:
        with contextlib.suppress(pa.ArrowException):
            writer.done_writing()
    wait(replies)
    try:
        with pytest.raises(pa.ArrowException, match="too much at once"):
            refused.close()
    finally:
        for writer, _ in calls:
            with contextlib.suppress(pa.ArrowException):
                writer.close()


def test_idle_updates_with_long_statements_have_one_limit_for_the_node(small):
    """There is room for 147 of them. The 1,500 calls that there can be would take the node past its budget."""
    node = small.node(1)
    node.sql(TABLE)
    handle = flight._field(1, b"INSERT INTO t VALUES (now(), 1, 1, $1)" + b" " * 120_000)
    update = pa.flight.FlightDescriptor.for_command(flight.command("PreparedStatementUpdate", handle))
    schema, options = pa.schema({"note": pa.string()}), pa.flight.FlightCallOptions(timeout=PATIENCE)
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client, ThreadPoolExecutor(160) as pool:
        calls = [client.do_put(update, schema, options) for _ in range(160)]
        check_that_one_is_refused(calls, pool)


@pytest.mark.peak_memory
def test_answers_that_nobody_reads_do_not_add_up(small):
    small.sql(TABLE)
    small.sql("INSERT INTO t SELECT '2026-06-01', g, 0, repeat('x', 4000) || g FROM generate_series(1, 200) g")
    # Its answer is one piece, so the query has ended before the client reads any.
    sql = "SELECT k, max(note) FROM t GROUP BY k"
    for _ in range(4):
        small.sql(sql)
    ticket = flight._field(1, flight.command("StatementQuery", sql))
    with contextlib.ExitStack() as stack:
        for peer in [Http2(small.node(1), stack) for _ in range(3)]:
            for stream in range(1, 500, 2):
                peer.call(b"DoGet", stream, struct.pack("!BI", 0, len(ticket)) + ticket, ends=True)
                peer.read_until(HEADERS, stream)
        assert eventually(lambda: small.value("SELECT 1")) == 1
    assert len(eventually(lambda: small.sql(sql))) == 200
    check_peaks(small)


@pytest.mark.parametrize("place", ["command", "metadata", "copy"])
def test_a_long_message_stays_counted_for_as_long_as_its_load_may_keep_it(up, place):
    node, padding = up(1).node(1), b" " * (30 * MIB)
    node.sql(TABLE)
    used = lambda share: node.value("SELECT used_bytes FROM system.memory WHERE share = %s", [share])
    with contextlib.ExitStack() as stack:
        if place == "copy":
            rows = b"2026-06-01\t1\t1\tx\n" * 1000
            stack.enter_context(Wire(node)).send(query(f"COPY t FROM STDIN /*{padding.decode()}*/"), message(b"d", rows))
        else:
            batch = pa.record_batch({"time": ["2026-06-01"], "k": [1]})
            command = flight.command("StatementIngest", "t", field=2) + flight._field(99, padding if place == "command" else b"")
            client = stack.enter_context(pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}"))
            writer = stack.enter_context(client.do_put(pa.flight.FlightDescriptor.for_command(command), batch.schema)[0])
            writer.write_with_metadata(batch, pa.py_buffer(padding if place == "metadata" else b""))
        wait_until(lambda: used("loads"), "the load has begun")
        wait_until(lambda: used("loads") + used("messages") > len(padding) / 2, "the message is counted")


def test_the_dictionaries_of_unfinished_updates_have_one_limit_for_the_node(small):
    node = small.node(1)
    node.sql(TABLE)
    handle = flight._field(1, b"INSERT INTO t (time, k, note) VALUES (now(), 1, $1)").decode()
    update = pa.flight.FlightDescriptor.for_command(flight.command("PreparedStatementUpdate", handle))
    # It takes 60 MiB once it is inflated, and a batch without rows leaves it in the node.
    data = pa.record_batch({"note": coded(0, pa.array(["x" * MIB] * 60))})
    options = pa.flight.FlightCallOptions(timeout=PATIENCE, write_options=pa.ipc.IpcWriteOptions(compression="zstd"))
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client, ThreadPoolExecutor(30) as pool:
        calls = [client.do_put(update, data.schema, options) for _ in range(30)]
        for writer, _ in calls:
            with contextlib.suppress(pa.ArrowException):
                writer.write_batch(data)
        check_that_one_is_refused(calls, pool)


def test_an_update_with_large_parameters_does_not_wait_for_the_memory_of_loads(small):
    """Other updates may hold that memory, and be waiting for that of parameters."""
    node, rows = small.node(1), 25_000
    node.sql(TABLE)
    handle = flight._field(1, b"INSERT INTO t VALUES ('2026-06-01', $1, 0, $2)").decode()
    update = pa.flight.FlightDescriptor.for_command(flight.command("PreparedStatementUpdate", handle))
    notes = pa.table({"k": pa.array(range(rows), pa.int32()), "note": ["x" * 1000] * rows})
    with Wire(node) as load:
        # The node has read most of it once it is sent, so this has the overdraft of loads.
        piece = message(b"d", (b"2026-06-02\t1\t1\t" + b"y" * 1000 + b"\n") * 50)
        load.send(query("COPY t FROM STDIN"), *[piece] * 1000)
        with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client, client.do_put(update, notes.schema)[0] as writer:
            writer.write_table(notes)
        assert node.value("SELECT count(*) FROM t") == rows


def test_a_dropped_users_connection_is_closed(small):
    small.sql("CREATE USER gone PASSWORD 'a secret of some length'")
    with small.connect(user="gone", password="a secret of some length") as connection:
        small.sql("DROP USER gone")
        assert select.select([connection], [], [], 45)[0]


def list_of_three(values, nullable):
    type = pa.large_list(pa.field("item", values.type, nullable=nullable))
    return pa.Array.from_buffers(type, 1, [None, pa.array([0, 3]).buffers()[1]], children=[values])


def test_a_list_with_nulls_that_its_type_forbids_is_refused_as_a_parameter(up):
    nulls = pa.DictionaryArray.from_arrays(pa.array([0, 0, 0], pa.int8()), pa.nulls(1))
    with flight.connect(up(1).node(1)) as connection:

        def has_x(parameter):
            with connection.cursor() as cursor:
                cursor.execute("SELECT 'x' = ANY ($1)", pa.record_batch({"a": parameter}))
                return cursor.fetchall()

        with pytest.raises(adbc_driver_manager.Error, match="has nulls that its type forbids"):
            has_x(list_of_three(nulls, nullable=False))
        for texts in pa.array(list("xyz")), pa.array(list("xyz")).dictionary_encode():
            assert has_x(list_of_three(texts, nullable=False)) == [(True,)]
        assert has_x(pa.array([["x", None]], pa.list_(pa.string(), 2))) == [(True,)]
