"""A migration keeps whatever a client writes to the target while it runs."""

import contextlib
import socket
import threading

import pytest

from harness import trefoil
from harness.steps.migrate import migrate

TABLE = "CREATE TABLE t (time timestamptz, k int, v int, note text, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')"
ROWS = "INSERT INTO t (time, k, v) SELECT '2026-01-01', g, {} FROM generate_series(1, 9000) g"


@contextlib.contextmanager
def relayed(cluster, mark, act):
    """Gives the URL of a relay, which calls `act` before it passes on the first message that has the `mark`."""
    first = threading.Lock()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if mark in data and first.acquire(blocking=False):
                    act()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.node(1).port))
                for way in (ends, ends[::-1]):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"postgres://trefoil@127.0.0.1:{listener.getsockname()[1]}/trefoil"
    assert first.locked()


@pytest.mark.parametrize(
    ("is_second_run", "mark"),
    [(False, b"FROM STDIN"), (True, b"BEGIN ISOLATION"), (True, b"ON CONFLICT")],
    ids=["a new key", "a changed row", "a changed row that is about to be replaced"],
)
def test_a_value_that_a_client_writes_during_a_run_is_kept(up, is_second_run, mark):
    source, target = up(1), up(1)
    source.sql(f"{TABLE}; {ROWS.format(1)}")
    if is_second_run:
        migrate(source, target)
        source.sql(ROWS.format(2))
        migrate(source, target)
        assert target.sql("SELECT v, count(*) FROM t GROUP BY 1") == [(2, 9000)]
        source.sql(ROWS.format(3))
    with relayed(target, mark, lambda: target.sql("INSERT INTO t SELECT '2026-01-01', g, 999 FROM generate_series(7, 9000, 4000) g")) as url:
        done = trefoil("migrate", "--from", source.url, "--url", url, check=False)
    assert target.sql("SELECT k FROM t WHERE v = 999 ORDER BY k") == [(7,), (4007,), (8007,)]
    assert done.returncode != 0 and "give --overwrite" in done.stderr and "delete" not in done.stderr
    assert target.value("SELECT count(*) FROM t") == 9000
    migrate(source, target, "--overwrite")
    assert target.sql("TABLE t ORDER BY k") == source.sql("TABLE t ORDER BY k")


def test_a_null_that_a_client_writes_during_a_run_is_kept(up):
    source, target = up(1), up(1)
    source.sql(f"{TABLE}; {ROWS.format(1)}")
    with relayed(target, b"FROM STDIN", lambda: target.sql("INSERT INTO t VALUES ('2026-01-01', 7, NULL, NULL)")) as url:
        done = trefoil("migrate", "--from", source.url, "--url", url, check=False)
    assert done.returncode != 0 and "were kept" in done.stdout + done.stderr
    assert target.sql("SELECT k FROM t WHERE v IS NULL") == [(7,)] and target.value("SELECT count(*) FROM t") == 9000
