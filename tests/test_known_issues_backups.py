"""Bugs of backups that are still open. Each test is expected to fail, at its last assertion."""

import contextlib
import select
import socket
import threading

import pytest

from harness import PATIENCE, trefoil


class Overwritten(AssertionError):
    pass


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


@pytest.mark.xfail(strict=True, raises=Overwritten, reason="nothing calls off a write whose outcome is unknown")
def test_a_batch_that_an_import_gave_up_on_does_not_replace_a_later_one(up, tmp_path):
    cluster = up(nodes=1)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k))")
    files = [tmp_path / "first.csv", tmp_path / "corrected.csv"]
    for file in files:
        file.write_text(f"time,k,v\n2020-01-01,1,{file.stem}\n")
    with holding_back_the_first_copy(cluster.node(1).port) as (port, deliver):
        trefoil("import", "t", *files, "--url", f"postgres://trefoil@127.0.0.1:{port}/trefoil")
        assert cluster.value("SELECT v FROM t") == "corrected"
        deliver()
    if cluster.value("SELECT v FROM t") != "corrected":
        raise Overwritten
