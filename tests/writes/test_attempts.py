"""A `COPY` that its client gave up on, and numbered, cannot land after the client's later ones."""

import contextlib
import select
import socket
import threading

import psycopg
import pytest

from harness import PATIENCE, eventually, releases, trefoil


@contextlib.contextmanager
def holding_back_the_first_copy(port):
    """A relay that cuts off the first client to end a `COPY`. Gives its port, and a function that delivers that end."""
    copy_done, held = b"c\0\0\0\4", []

    def relay(client):
        server = socket.create_connection(("127.0.0.1", port), PATIENCE)
        with client, contextlib.suppress(OSError):
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 16):
                if source is client and copy_done in data and not held:
                    return held.extend([server, data])
                (server if source is client else client).sendall(data)
        server.close()

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    def deliver():
        server, data = held
        with server, server.makefile("rb") as answers:
            server.sendall(data + b"H\0\0\0\4")
            while (head := answers.read(5))[:1] not in (b"C", b"E", b""):
                answers.read(int.from_bytes(head[1:], "big") - 4)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield listener.getsockname()[1], deliver
        listener.shutdown(socket.SHUT_RDWR)


def test_a_batch_that_an_import_gave_up_on_does_not_replace_a_later_one(up, tmp_path):
    cluster = up(nodes=1)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    files = [tmp_path / "first.csv", tmp_path / "corrected.csv"]
    for file in files:
        file.write_text(f"time,k,v\n2020-01-01,1,{file.stem}\n")
    with holding_back_the_first_copy(cluster.node(1).port) as (port, deliver):
        trefoil("import", "t", *files, "--url", f"postgres://trefoil@127.0.0.1:{port}/trefoil")
        assert cluster.value("SELECT v FROM t") == "corrected"
        deliver()
    assert cluster.value("SELECT v FROM t") == "corrected"


def test_an_earlier_attempt_is_refused_through_any_node_and_after_a_restart(cluster):
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")

    def send(node, attempt, value, is_stale=False):
        def copy():
            with cluster.node(node).connect() as connection, connection.cursor().copy(f"COPY t FROM STDIN (ATTEMPT '{attempt}')") as sink:
                sink.write("".join(f"2020-01-0{day}\t{k}\t{value}\n" for day in (1, 2) for k in range(20)))

        def is_refused():
            with pytest.raises(psycopg.errors.InvalidParameterValue, match="higher number.*; 0 rows were saved"):
                copy()

        eventually(is_refused if is_stale else copy)
        return eventually(lambda: cluster.value("SELECT string_agg(DISTINCT v, ',') FROM t"))

    client, other = "8f3a0c6d51e2b947", "1d4e7a90c3b6f285"
    assert send(1, f"{client}/2", "second") == "second"
    assert send(2, f"{client}/1", "first", is_stale=True) == "second"
    assert send(3, f"{client}/2", "same number") == "same number"
    cluster.sql("CHECKPOINT")
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    assert send(3, f"{client}/1", "first", is_stale=True) == "same number"
    assert send(1, f"{other}/1", "another client") == "another client"


def test_a_batch_that_is_sent_again_across_the_upgrade_is_saved_once(up):
    def send(attempt, rows):
        def copy():
            statement = f"COPY t FROM STDIN (ATTEMPT '8f3a0c6d51e2b947/{attempt}/{rows.start}')"
            with cluster.connect() as connection, connection.cursor() as cursor:
                with cursor.copy(statement) as sink:
                    sink.write("".join(f"{n}\n" for n in rows))
                return cursor.rowcount

        assert eventually(copy) == len(rows)
        assert eventually(lambda: cluster.sql("SELECT count(*), count(DISTINCT n) FROM t")) == [(rows.stop, rows.stop)]

    with releases.of_format_15():
        cluster = up()
    cluster.sql("CREATE TABLE t (n int) WITH (shards = 3)")
    send(1, range(10))
    send(2, range(20))
    releases.upgrade(cluster)
    for attempt, rows in enumerate([range(20), range(10, 200_000), range(10, 200_000), range(100, 200_010)], 3):
        send(attempt, rows)
