"""A backup is one snapshot, costs what has changed, and is restored whole or not at all."""

import contextlib
import json
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest

from harness import PATIENCE, Load, eventually, listing, readings, trefoil, wait_until
from harness.command import spawn
from harness.guide import run_guide
from harness.steps.backup import backup, restore

DAY = 86_400


def names(place, **options):
    return [it["backup"] for it in json.loads(trefoil("backup", place, "--list", "--json", **options).stdout)]


def digests(cluster, table="readings"):
    """Recomputed from the stored rows, and by partition, whose numbers differ between clusters."""
    found = {(r["partition"], r["digest"]) for r in cluster.verify() if r["table_name"] == table and r["rows"]}
    return sorted(digest for _, digest in found)


def tables(cluster):
    return sorted(row.table_name for row in cluster.sql("SELECT * FROM system.tables"))


def held(node):
    return listing(node.data, "backups/*/*/manifest")


def add_noise(cluster, rows):
    """A table that does not compress, and so takes some seconds at the least `copy_rate`."""
    cluster.sql("CREATE TABLE noise (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 8)")
    cluster.sql(f"INSERT INTO noise SELECT '2020-01-01', n, md5(n::text) FROM generate_series(1, {rows}) s(n)")


def test_a_backup_under_load_outlives_its_sender_and_fills_a_cluster_of_another_size(up, tmp_path):
    source, place = up(copy_rate="16KiB"), tmp_path / "place"
    source.sql(readings.create(shards=2))
    readings.copy(source, readings.grid(range(-DAY, -DAY + 5)))
    source.sql("ALTER TABLE readings SET (shards = 4)")
    # It must still be running after a CHECKPOINT on a busy host.
    add_noise(source, 20_000)
    source.sql("CREATE USER ada PASSWORD 'lovelace' IN ROLE reader")
    with Load(source.nodes[:1]) as load:
        load.advance()
        running = spawn("backup", place, "--url", source.url, "--json", output=tmp_path / "report")
        wait_until(lambda: listing(place, "data/*/*/*"), "the first file has been sent")
        # Every file that was there at the snapshot is merged away, and then a sender dies.
        source.sql("INSERT INTO noise SELECT time, k, 'later' FROM noise")
        source.sql("CHECKPOINT")
        assert running.poll() is None
        source.node(3).kill()
        assert running.wait(PATIENCE) == 0, (tmp_path / "report").read_text()
    snapshot = json.loads((tmp_path / "report").read_text())["snapshot"]
    assert not held(source.node(1)) and not held(source.node(2))

    target = up(nodes=5)
    target.node(5).kill()
    restore(target, place)
    then = readings.read(source, snapshot=snapshot)
    assert len(then) < len(readings.read(source))
    assert readings.read(target) == then
    noise = "SELECT * FROM noise ORDER BY k"
    assert target.sql(noise) == source.sql(noise, snapshot=snapshot)
    definition = "SELECT table_name, layouts, shard_by, shards, retention_seconds FROM system.tables ORDER BY 1"
    assert target.sql(definition) == source.sql(definition)
    with target.connect(user="ada", password="lovelace") as ada, pytest.raises(psycopg.errors.InsufficientPrivilege):
        ada.execute("DROP TABLE readings")

    # It takes corrections, sorts itself, and rebuilds a replica that has only its log's entry.
    target.node(5).start()
    readings.insert(target, [then[0]._replace(value=-1.0)])
    target.node(2).kill()
    shutil.rmtree(target.node(2).data)
    target.node(2).start()
    trefoil("status", "--wait", "--url", target.url)
    target.settle()
    for layout in readings.LAYOUTS:
        assert readings.read(target, layout=layout) == [then[0]._replace(value=-1.0), *then[1:]]
    target.verify()


def test_a_later_backup_sends_what_has_changed_and_each_can_be_restored(up, tmp_path):
    source, target, place = up(), up(nodes=1), tmp_path / "place"
    source.sql(readings.create())
    readings.copy(source, readings.grid(range(-2 * DAY, 0, 600), sensors=16))
    source.sql("CHECKPOINT")
    first, before = backup(source, place), digests(source)
    assert first["moved_bytes"] == first["bytes"] > 0
    assert backup(source, place)["moved_bytes"] == 0
    readings.insert(source, [readings.row(0, value=-1.0), readings.row(1, sensor=99)])
    assert 0 < backup(source, place)["moved_bytes"] < first["bytes"] / 20

    restore(target, place)
    restore(target, place, "--backup", first["backup"], "--table", "readings", "--as", "earlier")
    assert (digests(target), digests(target, "earlier")) == (digests(source), before)
    assert "already exists" in restore(target, place, check=False).stderr

    stored = lambda: sum(file.stat().st_size for file in listing(place, "data/*/*/*"))
    source.sql("DROP TABLE readings")
    add_noise(source, 10)
    last = backup(source, place, "--keep", 1)
    assert names(place) == [last["backup"]] and stored() < first["bytes"] / 10
    backup(source, place, "--verify")


def test_a_damaged_or_interrupted_backup_restores_nothing(up, tmp_path):
    cluster, place = up(copy_rate="16KiB"), tmp_path / "place"
    add_noise(cluster, 3000)
    running = spawn("backup", place, "--url", cluster.url, output=tmp_path / "report")
    wait_until(lambda: listing(place, "data/*/*/*"), "the first file has been sent")
    running.kill()
    wait_until(lambda: not any(map(held, cluster.nodes)), "the nodes have let their files go")
    assert names(place) == []
    assert "no backup that was finished" in restore(cluster, place, check=False).stderr

    cluster.sql(readings.create(shards=1))
    readings.insert(cluster, readings.grid(3))
    cluster.sql("CREATE USER ada")
    backup(cluster, place)
    target = up(nodes=1)
    index, largest = next(place.glob("backups/*")), max(listing(place, "data/readings*/*/*"), key=lambda it: it.stat().st_size)
    flip = lambda data: data[:20] + bytes([data[20] ^ 1]) + data[21:]
    for file, harm in [(largest, flip), (largest, lambda data: data[:-1]), (largest, None), (index, flip)]:
        whole = file.read_bytes()
        file.write_bytes(harm(whole)) if harm else file.unlink()
        for command in [("restore", place), ("backup", place, "--verify")]:
            failed = trefoil(*command, "--url", target.url, check=False)
            assert failed.returncode != 0 and f"{file} is damaged" in failed.stderr
        assert tables(target) == [] and target.sql("SELECT * FROM system.replicas") == []
        assert target.value("SELECT count(*) FROM system.users") == 1
        file.write_bytes(whole)

    # The node that gives the orders dies in the middle of a restore, and the next restore takes over.
    cluster.sql("DROP TABLE noise, readings; PURGE TRASH")
    running = spawn("restore", place, "--url", cluster.node(1).url, output=tmp_path / "report")
    wait_until(lambda: listing(cluster.node(2).data, "replicas/*/from-backup*"), "a node is fetching")
    cluster.node(1).kill()
    assert running.wait(PATIENCE) != 0 and eventually(lambda: tables(cluster)) == []
    largest.unlink()
    assert "is missing" in restore(cluster, place, check=False).stderr
    restore(cluster, place, "--table", "noise")
    assert cluster.value("SELECT count(*) FROM noise") == 3000


@contextlib.contextmanager
def s3_server(folder, cluster):
    """It speaks TLS with a certificate of the cluster's authority."""
    (folder / "bucket").mkdir(parents=True)
    port, tls = cluster.base_port + 40, next(cluster.certs.glob("hosts/*"))
    command = [Path(sys.executable).with_name("rclone"), "serve", "s3", folder, f"--addr=127.0.0.1:{port}"]
    options = ["--auth-key=key,very-secret", f"--cert={tls}/node.crt", f"--key={tls}/node.key", "--config="]
    server = subprocess.Popen([*command, *options], stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, "the server listens")
        yield f"https://127.0.0.1:{port}"
    finally:
        server.terminate()
        server.wait()


def test_a_secure_cluster_uses_an_s3_server_over_tls_and_keeps_its_key_out_of_all_logs(unstarted, tmp_path):
    cluster, place = unstarted(secure=True), "s3://bucket/some/prefix"
    trust = {"SSL_CERT_FILE": cluster.certs / "ca.crt", "NO_PROXY": "*", "no_proxy": "*"}
    cluster.start(env=trust)
    # One partition, with a file that is sent in several parts.
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k))")
    text = " || ".join(f"md5((n + {at}000000)::text)" for at in range(1, 9))
    cluster.sql(f"INSERT INTO t SELECT '2020-01-01', n, {text} FROM generate_series(1, 70000) s(n)")
    cluster.sql("CHECKPOINT; CREATE USER ada PASSWORD 'lovelace' IN ROLE writer")
    with s3_server(tmp_path / "s3", cluster) as endpoint:
        env = trust | {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "very-secret"}
        wrong = trefoil("backup", place, "--url", cluster.url, env=env | {"AWS_SECRET_ACCESS_KEY": "x"}, check=False)
        assert "SQLSTATE 42501" in wrong.stderr
        backup(cluster, place, env=env)
        assert max(file.stat().st_size for file in tmp_path.glob("s3/bucket/some/prefix/data/*/*/*")) > 8 << 20
        last = backup(cluster, place, "--keep", 1, env=env)
        assert last["moved_bytes"] == 0 and names(place, env=env) == [last["backup"]]
        restore(cluster, place, "--table", "t", "--as", "u", env=env)
    assert digests(cluster, "u") == digests(cluster, "t")

    with cluster.connect(user="ada", password="lovelace") as ada, pytest.raises(psycopg.errors.InsufficientPrivilege):
        ada.execute("BACKUP TO 's3://bucket' WITH (aws_secret_access_key = 'very-secret')")
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.sql(f"BACKUP TO '{tmp_path}'")
    audit = "".join(str(field) for row in cluster.sql("SELECT * FROM system.audit") for field in row)
    assert "BACKUP TO 's3://bucket/some/prefix'" in audit
    assert "very-secret" not in audit + "".join(cluster.logs().values())


def test_the_guide_to_backups(tmp_path):
    shown = run_guide("backup.md", tmp_path)
    for result in ["sending 0 B", "is whole", "restored backup 0003-", "line 3, column", "[(3,)]"]:
        assert result in shown
