"""TLS on every port, nodes that authenticate one another, and the limits on strangers."""

import contextlib
import http.client
import json
import socket
import ssl
import struct

import psycopg
import pytest

from harness import PATIENCE, Load, Node, eventually, readings, trefoil, wait_until
from harness.clients import Refused, User
from harness.wire import Wire, message

ASK_FOR_TLS = message(b"", struct.pack("!HH", 1234, 5679))
STARTUP = message(b"", struct.pack("!I", 3 << 16) + b"user\0trefoil\0\0")


def all_ports(node):
    return [node.port, node.http_port, node.flight_port, node.peer_port]


def everything_from(peer):
    """What a socket receives until the node hangs up."""
    received = b""
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        while more := peer.recv(4096):
            received += more
    return received


def test_a_node_listens_beyond_loopback_only_with_tls_or_when_told_to(unstarted):
    node = unstarted(nodes=1).node(1)
    # An address of no host's, so that nothing is opened even if the node tries.
    flags = ["node", "--listen=192.0.2.1", f"--base-port={node.port}", f"--data-dir={node.data}"]
    refusal = trefoil(*flags, check=False)
    assert refusal.returncode != 0 and "--insecure" in refusal.stderr and not node.data.exists()
    assert "cannot use the certificates" in trefoil(*flags, "--tls-dir=nowhere", check=False).stderr
    trefoil("certs", "create", "--dir", node.dir, "db")
    for allowed in ["--insecure", f"--tls-dir={node.dir}/hosts/db"]:
        assert "cannot listen" in trefoil(*flags, allowed, check=False).stderr


def test_no_port_serves_anyone_without_tls(shared_secure_cluster):
    node = shared_secure_cluster.node(1)
    with pytest.raises(psycopg.OperationalError, match="only connections with TLS"):
        node.connect(sslmode="disable")
    plain = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=PATIENCE)
    plain.request("POST", "/sql", "SELECT 1", {"Authorization": f"Token trefoil:{shared_secure_cluster.password}"})
    assert (answer := plain.getresponse()).status == 400 and b"https" in answer.read()
    with socket.create_connection(("127.0.0.1", node.flight_port), PATIENCE) as peer:
        peer.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        assert everything_from(peer)[:1] in (b"", b"\x15"), "anything but a TLS alert is an answer"
    with node.connect(sslnegotiation="direct", channel_binding="require") as connection:
        assert connection.pgconn.ssl_in_use


def test_bytes_that_are_slipped_in_before_the_handshake_are_not_taken_as_encrypted(shared_secure_cluster):
    with Wire(shared_secure_cluster.node(1), greet=False) as wire:
        wire.send(ASK_FOR_TLS + STARTUP)
        assert everything_from(wire.socket)[:2] in (b"", b"S", b"S\x15")


def test_a_stranger_cannot_join_whatever_it_shows(shared_secure_cluster, tmp_path):
    cluster = shared_secure_cluster
    trefoil("certs", "create", "--dir", tmp_path, "localhost")
    # It trusts the cluster, as anyone can, so only the cluster's own check stands in its way.
    forged = tmp_path / "hosts/localhost"
    (forged / "ca.crt").write_text((forged / "ca.crt").read_text() + cluster.node(1).authorities.read_text())

    def turned_away(why):
        query = "SELECT 1 FROM system.audit WHERE protocol = 'peer' AND kind = 'failed_login' AND outcome LIKE %s"
        wait_until(lambda: cluster.sql(query, [f"%{why}%"]), f"a stranger is turned away for {why}")

    for number, flags, why in [(4, [], "corrupt message"), (5, ["--tls-dir", forged], "UnknownIssuer")]:
        stranger = Node(cluster, number)
        seed = f"127.0.0.1:{cluster.node(1).peer_port}"
        where = ["--base-port", stranger.port, "--data-dir", stranger.data, "--pid-file", stranger.dir / "pid"]
        stranger.start(*where, "--join", seed, "--threads=1", *flags)
        turned_away(why)
        stranger.kill()

    context = ssl.create_default_context(cafile=cluster.node(1).authorities)
    with socket.create_connection(("127.0.0.1", cluster.node(1).peer_port), PATIENCE) as peer:
        assert everything_from(context.wrap_socket(peer, server_hostname="localhost")) == b""
    turned_away("no certificates")
    assert cluster.value("SELECT count(*) FROM system.nodes") == 3


def test_the_authority_is_replaced_under_load_and_a_node_that_joins_then_gets_its_share(up):
    cluster = up(secure=True)
    cluster.sql(readings.create())
    old_authority = cluster.dir / "old.crt"
    old_authority.write_text(cluster.node(1).authorities.read_text())
    old = cluster.value("SELECT min(signed_by) FROM system.nodes")
    with Load(cluster.nodes) as load:
        for taken_up in [f"trusts <> '{old}'", f"signed_by <> '{old}'", "trusts = signed_by"]:
            load.advance()
            trefoil("certs", "rotate-authority", "--dir", cluster.certs)
            query = f"SELECT count(*) = 3 FROM system.nodes WHERE {taken_up}"
            wait_until(lambda: cluster.value(query), taken_up)
        newcomer = cluster.add_node()
        trefoil("drain", "1", "--url", cluster.url)
        load.advance()
    assert load.failures() == 0
    load.check(newcomer, distribute="on")
    staged = "SELECT count(*) FROM readings a JOIN readings b USING (time, sensor)"
    assert newcomer.value(staged, distribute="on") == newcomer.value("SELECT count(*) FROM readings")
    cluster.verify()
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        newcomer.connect(sslrootcert=str(old_authority))


def test_a_cluster_that_has_data_and_users_is_secured_by_a_restart(cluster):
    cluster.sql(readings.create() + "; CREATE USER ada PASSWORD 'secret' IN ROLE reader")
    readings.insert(cluster, [readings.row(value=1.5)])
    cluster.stop()
    trefoil("certs", "create", "--dir", cluster.certs, "localhost")
    for node in cluster.nodes:
        node.start("--config", node.dir / "config.toml", "--tls-dir", cluster.certs / "hosts/localhost")
    read = lambda: cluster.connect(user="ada", password="secret", sslmode="require")
    with eventually(read) as connection:
        assert eventually(lambda: connection.execute("SELECT value FROM readings").fetchall()) == [(1.5,)]
    with pytest.raises(psycopg.OperationalError, match="no password supplied"):
        cluster.connect()


def test_a_strangers_headers_are_bounded(shared_cluster):
    with socket.create_connection(("127.0.0.1", shared_cluster.node(1).http_port), PATIENCE) as peer:
        with contextlib.suppress(ConnectionError):
            peer.sendall(b"GET /live HTTP/1.1\r\nX: " + b"x" * 200_000 + b"\r\nConnection: close\r\n\r\n")
        assert b" 200 " not in everything_from(peer)


def test_the_commands_check_the_certificate_and_never_show_the_password(shared_secure_cluster, tmp_path):
    cluster = shared_secure_cluster
    url = f"postgres://127.0.0.1:{cluster.node(1).port}"
    trefoil("status", "--url", url, env={"PGPASSWORD": cluster.password})
    assert "PGPASSWORD" in trefoil("status", "--wait", "--url", url, check=False).stderr
    trefoil("certs", "create", "--dir", tmp_path, "localhost")
    elsewhere = f"{url}?password={cluster.password}&sslmode=verify-full&sslrootcert={tmp_path}/ca.crt"
    for command in ["status", "bench"]:
        refusal = trefoil(command, "--url", elsewhere, check=False)
        assert "UnknownIssuer" in refusal.stderr and cluster.password not in refusal.stderr
        assert cluster.password not in trefoil(command, "--help", env={"TREFOIL_URL": elsewhere}).stdout


@pytest.mark.parametrize("ingest", ["flight", "copy"])
def test_the_benchmark_runs_on_a_secure_cluster(up, ingest):
    cluster = up(secure=True)
    load = ["--turbines=12", "--sites=6", "--shards=3", "--history=1m", "--panel-rate=20"]
    load += ["--warmup=0s", "--duration=2s", f"--ingest={ingest}"]
    report = json.loads(trefoil("bench", "--url", cluster.url, "--json", *load).stdout)
    assert report["valid"] and report["panels"]["checked"] > 0 and report["table_rows"] > 0


def test_strangers_who_hold_sockets_keep_nobody_out(up):
    cluster = up(nodes=1, secure=True, login_timeout="1h")
    node = cluster.node(1)
    for port, protocol in zip(all_ports(node), ["postgres", "http", "flight"]):
        with contextlib.ExitStack() as held:
            connect = lambda: socket.create_connection(("127.0.0.1", port), PATIENCE)
            silent = [held.enter_context(connect()) for _ in range(1010)]
            User(node, "trefoil", cluster.password).run(protocol, "SELECT 1")
            assert everything_from(silent[0]) == b""


def test_a_client_has_only_so_long_to_log_in_and_only_so_many_are_let_in(up):
    cluster = up(nodes=1, secure=True, login_timeout="3s", max_connections=1)
    node, reader = cluster.node(1), User(cluster.node(1), "ada", "secret")
    node.sql("CREATE USER ada PASSWORD 'secret' IN ROLE reader")
    with eventually(reader.postgres) as first:
        silent = [socket.create_connection(("127.0.0.1", port), PATIENCE) for port in all_ports(node)]
        for peer in silent:
            peer.sendall(b"\x16")
        with pytest.raises(Refused, match="already has 1 connections"):
            reader.run("postgres", "SELECT 1")
        assert node.value("SELECT 1") == 1, "an admin still gets in"
        for peer in silent:
            with peer:
                everything_from(peer)
        first.execute("SELECT 1")


def test_a_web_page_cannot_use_a_cluster_that_trusts_loopback(shared_cluster):
    def status(headers):
        connection = http.client.HTTPConnection("127.0.0.1", shared_cluster.node(1).http_port, timeout=PATIENCE)
        connection.request("POST", "/sql", "SELECT 1", headers)
        return connection.getresponse().status

    assert status({}) == 200
    assert status({"Origin": "https://evil.example"}) == status({"Host": "evil.example"}) == 403


def test_a_request_to_cancel_ends_without_an_error(shared_secure_cluster):
    with shared_secure_cluster.node(1).connect() as connection:
        assert connection.pgconn.ssl_in_use
        connection.cancel_safe()
