"""No statement harms a node, and none is begun for a client that has gone."""

import http.client
import os
import signal
import socket
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from harness import flight, wait_until
from harness.cluster import processes
from harness.wire import Wire, message, query
from hostile import siege, statements, writes
from hostile.siege import MIB, OPTIONS, WAYS, Siege
from hostile.trial import attack

ENDLESS = statements.ENDLESS["join by an inequality"]
TABLE = "CREATE TABLE r (time timestamptz, k text, v float8, PRIMARY KEY (time, k)) WITH (shards = 6)"


@pytest.mark.parametrize("kind", statements.KINDS)
def test_a_hostile_statement_harms_no_node(up, kind):
    under_siege = Siege(up(**OPTIONS), patience=1)
    for name, sql in statements.KINDS[kind].items():
        print(name, under_siege.attack(sql, "time-out"))


def test_a_statement_is_stopped_however_it_came_and_however_it_is_ended(up):
    under_siege = Siege(up(**OPTIONS), patience=0.5)
    for way in WAYS:
        kind, name = (statements.ENDLESS, "join of stored rows")
        if way == "prepare":
            kind, name = (statements.SLOW_TO_PLAN, "backtracking parser")
        assert under_siege.attack(kind[name], way) == "stopped", way


@pytest.mark.parametrize("first_seed", [0, 100])
def test_fuzzed_statements_harm_no_node(up, first_seed):
    under_siege = Siege(up(**OPTIONS), patience=0.5)
    outcomes = {attack(under_siege, seed) for seed in range(first_seed, first_seed + 30)}
    assert {"ok", "stopped"} <= outcomes


@pytest.mark.parametrize("seed", [7, 9, 10, 12, 17])
def test_fuzzed_writes_harm_no_node_and_are_there_after_a_restart(small, seed):
    writes.attack(small, seed)


def test_a_simple_panel_is_prepared_and_planned_without_a_worker_unless_its_view_is_not_simple(up):
    node = up(nodes=1).node(1)
    with node.connect() as connection:
        connection.execute(TABLE)
        connection.execute("CREATE VIEW plain AS SELECT * FROM r")
        connection.execute("CREATE VIEW w AS SELECT * FROM r WHERE k <> repeat('x', 100)")
        connection.execute("INSERT INTO r VALUES ('2001-01-01', 'a', 1), ('2001-01-01', 'b', 2)")
        for pid in node.workers():
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not node.workers(), "the node has no worker")
        panel = "SELECT k, max(CASE WHEN v > 1 THEN v * 2 END) FROM {} WHERE k IN (%s, 'c') GROUP BY 1"
        for simple in "r", "plain":
            assert connection.execute(panel.format(simple), ["b"]).fetchall() == [("b", 4)]
            assert not node.workers()
        assert connection.execute(panel.format("w"), ["b"]).fetchall() == [("b", 4)]
        assert node.workers()


def begin_endless(node):
    """A connection that is running a query without end, and the worker that runs it."""
    connection = node.connect()
    connection.pgconn.send_query(ENDLESS.encode())
    used = lambda pid: sum(map(int, siege.stat(f"/proc/{pid}")[11:13])) / siege.TICKS
    [worker] = wait_until(lambda: [it for it in node.workers() if used(it) > 1], "a worker is busy")
    return connection, worker


def is_alive(pid):
    return pid in dict(processes())


def test_one_statement_that_is_killed_for_its_memory_takes_no_other_with_it(up):
    node = up(nodes=1, **OPTIONS).node(1)
    node.sql(TABLE)
    other, worker = begin_endless(node)
    with other, pytest.raises(psycopg.errors.OutOfMemory):
        try:
            node.sql(statements.chain(40, "x + x", "v") + " WHERE x > 0")
        finally:
            assert is_alive(worker)
            other.close()


@pytest.mark.peak_memory
def test_a_worker_counts_as_its_nodes_and_dies_with_it(up):
    node = up(nodes=1, **OPTIONS).node(1)
    reported = lambda column: node.value(f"SELECT {column} FROM system.nodes")
    before = reported("cpu_seconds")
    connection, worker = begin_endless(node)
    assert reported("cpu_seconds") > before + 0.9
    connection.close()
    wait_until(lambda: not Path(f"/proc/{worker}").exists(), "the worker has been reaped")
    assert reported("cpu_seconds") > before + 0.9

    before = reported("peak_memory_bytes")
    with pytest.raises(psycopg.errors.OutOfMemory):
        node.sql(statements.LARGE["array of everything"])
    assert reported("peak_memory_bytes") > before + 100 * MIB

    connection, worker = begin_endless(node)
    node.kill()
    wait_until(lambda: not is_alive(worker), "the worker has ended")
    connection.close()


def test_a_panel_that_has_been_seen_needs_no_worker(up):
    node = up(nodes=1).node(1)
    node.sql(TABLE)
    node.sql("INSERT INTO r VALUES (now(), 'a', 1)")
    panels = [
        "SELECT date_bin('1 minute', time, timestamptz '2000-01-01'), avg(v) FROM r WHERE k = 'a' GROUP BY 1",
        "SELECT floor(extract(epoch FROM time) / 10) * 10, k, max(v) FROM r WHERE k = 'a' GROUP BY 1, 2 ORDER BY 1",
        "SELECT k || ' (kW)', round(avg(v / 1000)::numeric, 2), stddev(v) FROM r WHERE k = 'a' GROUP BY k",
        "SELECT time, upper(k), v * 2 FROM r WHERE k = 'a' ORDER BY time DESC LIMIT 10",
        "SELECT b, m - lag(m) OVER (ORDER BY b), avg(m) OVER (ORDER BY b ROWS 5 PRECEDING) "
        "FROM (SELECT date_trunc('minute', time) AS b, max(v) AS m FROM r WHERE k = 'a' GROUP BY 1) AS s",
        "SELECT replace(k, '_', ' '), to_char(max(time), 'HH24:MI') FROM r WHERE k = 'a' GROUP BY k",
        "SELECT DISTINCT ON (k) k, time, v FROM r WHERE k = 'a' ORDER BY k, time DESC",
        "SELECT k, count(*) FILTER (WHERE v > 0) FROM r WHERE k ~ '^a.*' OR k LIKE '%b' GROUP BY 1",
    ]
    expected = [[node.sql(panel) for _ in range(2)][1] for panel in panels]
    for panel, rows in zip(panels, expected):
        for worker in node.workers():
            os.kill(worker, signal.SIGKILL)
        wait_until(lambda: not node.workers(), "the workers have ended")
        assert (node.sql(panel), node.workers()) == (rows, []), panel


@pytest.mark.parametrize("victim", ["node", "worker"])
def test_a_stage_that_is_lost_in_the_middle_of_an_answer_that_cannot_be_repeated_is_unavailable(up, victim):
    cluster = up(threads=2)
    cluster.sql(TABLE)
    cluster.sql("""
        INSERT INTO r SELECT to_timestamp(1790000000 + n / 1000), (n % 1000)::text, n
        FROM generate_series(1, 300000) AS g(n)""")
    cluster.settle()
    # Far more than the buffers on its way can hold. A full join is always shuffled, so every node has a part of
    # the answer. An inner one whose table seems small is joined where its rows are read, which may not be node 2.
    sql = "SELECT a.time, a.k, b.k, b.v FROM r a FULL JOIN r b USING (time) WHERE random() < 2"
    with cluster.node(1).connect() as connection, pytest.raises(psycopg.Error) as raised:
        connection.execute("SET trefoil.distribute = on")
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT") as copy:
            next(iter(copy))
            lost = [cluster.node(2).pid] if victim == "node" else cluster.node(2).workers()
            assert lost
            for pid in lost:
                os.kill(pid, signal.SIGKILL)
            for _ in copy:
                pass
    assert raised.value.sqlstate == "57P03"


def half_closed(node):
    """The connections that their clients have closed, and the node has not."""
    ports = [f":{port:04X}" for port in (node.port, node.http_port, node.flight_port)]
    lines = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [it for it in lines if it[1][-5:] in ports and it[3] == "08"]  # CLOSE_WAIT


def test_no_write_by_http_gets_ahead_of_the_news_that_its_client_has_hung_up(up):
    cluster = up(nodes=1)
    node, kept = cluster.node(1), "INSERT INTO r VALUES ('2026-01-01', 'kept', 1)"
    cluster.sql(f"{TABLE}; {kept}")
    # A write that is begun by mistake is mostly dropped before it gets anywhere, so there are many.
    for _ in range(30):
        with node.paused():
            for _ in range(30):
                connection = http.client.HTTPConnection("127.0.0.1", node.http_port)
                connection.request("POST", "/api/v2/write?precision=s", "r,k=line v=1 1767225600")
                connection.close()
        wait_until(lambda: not half_closed(node), "the node has dealt with every connection")
    wait_until(lambda: [node.sql(kept)], "the node takes writes")
    assert cluster.sql("SELECT k FROM r") == [("kept",)]


def test_a_frozen_node_begins_no_write_whose_client_has_hung_up(cluster):
    node = cluster.node(3)
    cluster.sql(TABLE)
    insert = lambda name: f"INSERT INTO r VALUES ('2026-01-01', '{name}', 1)"
    node.sql(insert("kept"))
    extended = lambda name: b"".join(
        message(tag, body)
        for tag, body in [(b"P", f"\0{insert(name)}\0\0\0".encode()), (b"B", bytes(8)), (b"E", bytes(5)), (b"S", b"")]
    )
    messages = [
        query(insert("simple")),
        query(insert("with a goodbye")) + message(b"X"),
        extended("extended"),
        query("COPY r FROM STDIN") + message(b"d", b"2026-01-01\tcopy\t1\n") + message(b"c"),
        query("INSERT INTO r SELECT time, 'select', v FROM r"),
        # The end of the connection lies behind more than the node reads ahead.
        query(insert("pipelined")) + query("-- " + "x" * 70_000),
    ]
    sockets = [Wire(node) for _ in messages]
    web = [http.client.HTTPConnection("127.0.0.1", node.http_port) for _ in range(2)]
    calls = [socket.create_connection(("127.0.0.1", node.flight_port)) for _ in range(2)]
    rows = pa.table({"time": [pa.scalar(1767225600, pa.timestamp("s", "UTC"))], "k": ["ingest"], "v": [1.0]})
    with node.paused():
        for wire, sent in zip(sockets, messages):
            with wire:
                wire.send(sent)
        web[0].request("POST", "/sql", insert("http"))
        web[1].request("POST", "/api/v2/write?precision=s", "r,k=line v=1 1767225600")
        calls[0].sendall(b"".join(flight.put_frames(flight.command("StatementUpdate", insert("flight")))))
        calls[1].sendall(b"".join(flight.upload_frames("r", rows)))
        for connection in web + calls:
            connection.close()

    wait_until(lambda: not half_closed(node), "the node has dealt with every connection")
    # A write that had been begun would be ahead of this one.
    wait_until(lambda: [node.sql(insert("kept"))], "the node takes writes")
    assert cluster.sql("SELECT k FROM r") == [("kept",)]
