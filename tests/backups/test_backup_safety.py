"""Backups destroy nothing, and one that was confirmed stays whole until `--keep` retires it."""

import contextlib
import http.server
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import psycopg
import pytest

from harness import PATIENCE, eventually, listing, trefoil, wait_until
from harness.bucket import bucket
from harness.command import spawn
from harness.fsync import Fsyncs, Power
from harness.steps.backup_safety import TABLE, add, backup, listed, with_table

DIRECT = {"NO_PROXY": "*", "no_proxy": "*"}
#: What marked a place before format 12.
OLD_IDENTITY = b'"4548b3b67c2184450aad544512155a6d"\n959d1a177cccce53d5497e16dd2b49d9\n'


def refusal(cluster, *arguments):
    done = trefoil(*arguments, "--url", cluster.url, check=False)
    assert done.returncode != 0, done.stdout
    return done.stderr


def restored(cluster, place, *flags, **options):
    """The rows that a backup has of `t`."""
    name = f"copy_{random.getrandbits(48)}"
    trefoil("restore", place, "--url", cluster.url, "--table", "t", "--as", name, *flags, **options)
    found = rows(cluster, name)
    eventually(lambda: cluster.sql(f"DROP TABLE IF EXISTS {name}"))
    return found


def rows(cluster, table="t", **settings):
    return eventually(lambda: cluster.sql(f"SELECT * FROM {table} ORDER BY time, k", **settings))


def plant(folder, *names):
    """Somebody else's files, old enough for anything to have lapsed."""
    for file in (folder / name for name in names):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("not part of any backup")
        os.utime(file, (0, 0))
    return [folder / name for name in names]


def contents(folder):
    return {file: file.is_file() and file.read_bytes() for file in folder.rglob("*")}


def are_untouched(files):
    return all(file.exists() and file.read_text() == "not part of any backup" for file in files)


def lapse_markers(place):
    """In place of waiting for ten minutes."""
    for marker in place.glob("running/*"):
        with contextlib.suppress(FileNotFoundError):
            os.utime(marker, (0, 0))


def has_open(node, path):
    for link in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if link.readlink() == path:
                return True


def damage_largest(place):
    with open(max(listing(place, "data/*/*/*"), key=lambda it: it.stat().st_size), "r+b") as file:
        file.seek(200)
        file.write(b"rot")


FOREIGN = ["data/finance/2025/ledger.xlsx", "backups/0000-postgres.dump", "running/job.pid", "running/taking-notes"]


def test_a_place_that_holds_other_things_is_refused_untouched(up, tmp_path):
    cluster = with_table(up(nodes=1))
    plant(share := tmp_path / "share", *FOREIGN)
    before = contents(share)
    assert "is not empty" in refusal(cluster, "backup", share, "--keep", 1)
    assert contents(share) == before

    data = cluster.node(1).data
    (tmp_path / "link").symlink_to(data / "scratch")
    for place in [data.parent, data, data / "backups", data / "replicas/new", tmp_path / "link/new", data / "x/../log/y"]:
        assert any(why in refusal(cluster, "backup", place, "--keep", 1) for why in ["overlaps", "is not empty"])
    assert not listing(data, "**/trefoil-backups") and len(rows(cluster)) == 100

    (tmp_path / "volume/lost+found").mkdir(parents=True)
    (tmp_path / "empty").mkdir(0o755)
    for place in [tmp_path / "volume", tmp_path / "empty", tmp_path / "new/deep"]:
        backup(cluster, place, "--keep", 1)
        own = [it for it in place.rglob("*") if it.name not in ["trefoil-backups", "lost+found"]]
        assert [it for it in own if it.stat().st_mode & 0o007] == []


def test_a_place_inside_the_data_directory_of_a_clusters_node_is_refused_untouched(up, tmp_path):
    cluster = with_table(up())
    for node in cluster.nodes[:2]:
        assert "overlaps" in refusal(cluster.node(1), "backup", node.data / "place")
        assert not (node.data / "place").exists()
    backup(cluster, tmp_path / "place")
    moved = (tmp_path / "place").rename(cluster.node(2).data / "place")
    with pytest.raises(psycopg.Error, match="overlaps"):
        cluster.node(1).sql(f"BACKUP TO '{moved}'")
    assert restored(cluster, moved) == rows(cluster)


def test_a_lone_node_takes_a_place_in_its_data_directory_only_where_neither_can_harm_the_other(up, tmp_path):
    cluster = with_table(up(nodes=1))
    node = cluster.node(1)
    for name in ["recovery", "retired", "suspended/x", "founding", "catalog.new"]:
        assert "overlaps" in refusal(cluster, "backup", node.data / name)
    assert "would be lost with it" in backup(cluster, node.data / "place")["notes"]

    # The node empties this folder by itself.
    (tmp_path / "other-disk").mkdir()
    shutil.rmtree(node.data / "backups")
    (node.data / "backups").symlink_to(tmp_path / "other-disk")
    assert "overlaps" in refusal(cluster, "backup", tmp_path / "other-disk/place")

    node.kill()
    node.start()
    expected = rows(cluster)
    assert restored(cluster, node.data / "place") == expected


def test_a_node_deletes_none_of_the_folders_that_its_data_directory_held_before_it(unstarted):
    cluster = unstarted(nodes=1)
    data = cluster.node(1).data
    notes, *others = plant(data, "scratch/notes.txt", "former-employees/list.txt")
    with pytest.raises(AssertionError, match="up exited"):
        cluster.start()
    assert notes.exists() and "a node would empty it" in cluster.output()

    notes.unlink()
    [own] = plant(data, f"former-{1:032x}/replicas/1/manifest")
    with_table(cluster.start())
    wait_until(lambda: not own.exists(), "it has deleted what an earlier disk left")
    assert all(file.exists() for file in others)


def test_a_backup_in_a_folder_outlasts_a_power_cut_as_soon_as_it_is_confirmed(unstarted, tmp_path):
    """A lone node may have the place in its data directory, and so on the disk whose power is cut."""
    fsyncs, cluster = Fsyncs(tmp_path), unstarted(nodes=1)
    node = with_table(cluster.start()).node(1)
    # The place is made by the command, whose fsyncs are not recorded.
    backup(cluster, place := node.data / "mine")
    node.kill()
    power = Power(node)
    node.start(env=fsyncs.env)
    add(cluster, 100, 100, day=2)
    name = backup(cluster, place, "--keep", "1")["backup"]
    power.cut()
    node.start()
    assert [it["backup"] for it in listed(place)] == [name]
    assert rows(cluster) == restored(cluster, place)


def test_a_place_of_an_earlier_format_is_refused_untouched(shared_cluster, tmp_path):
    (tmp_path / "trefoil-backups").write_bytes(OLD_IDENTITY)
    plant(tmp_path, "backups/0001-20270105T010203.456Z", f"data/t-00000000/0-0/{0:032x}")
    before = contents(tmp_path)
    for command in [("backup", "--keep", 1), ("backup", "--list"), ("backup", "--verify"), ("restore",)]:
        said = refusal(shared_cluster, command[0], tmp_path, *command[1:])
        assert "another format" in said and "another, empty place" in said
    assert contents(tmp_path) == before


def test_a_prune_deletes_only_its_own_files_and_follows_no_link(up, tmp_path):
    cluster, place, other = with_table(up(nodes=1)), tmp_path / "place", tmp_path / "other"
    first = backup(cluster, place)["backup"]
    backup(cluster, other)
    file = listing(place, "data/*/*/*")[0].relative_to(place)
    lookalikes = [f"{file}.bak", file.with_name("0" * 32), file.parent.with_name("0-9") / file.name, f"backups/{first}.bak", file.parent.with_name("a\nb") / "c"]
    foreign = plant(place, *FOREIGN, *lookalikes) + plant(tmp_path, "elsewhere/precious")
    (place / file.parent.with_name("1-1")).symlink_to(tmp_path / "elsewhere")
    cluster.sql("TRUNCATE t")
    add(cluster, 0, day=20)
    last = backup(cluster, place, "--keep", 1)
    assert are_untouched(foreign) and not (place / file).exists()
    assert [it["backup"] for it in listed(place)] == [last["backup"]]

    # Another place has files of the very names that this one could have.
    (place / "data").rename(tmp_path / "moved")
    (place / "data").symlink_to(other / "data")
    before = contents(other)
    assert "no link is followed" in refusal(cluster, "backup", place, "--keep", 1)
    assert contents(other) == before


def test_the_latest_backup_is_that_of_the_latest_snapshot(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = with_table(unstarted(nodes=1).start(env=fsyncs.env))
    cluster.sql(TABLE.replace(" t ", " slow "))
    cluster.sql("INSERT INTO slow VALUES ('2020-01-01', 1, 'a')")
    backup(cluster, place)
    with fsyncs.hanging("*/place/data/slow-*/*/*"):
        slow = spawn("backup", place, "--url", cluster.url, "--full", "--keep", 1, output=tmp_path / "report")
        wait_until(lambda: listing(cluster.node(1).data, "backups/*/*/manifest"), "it has its snapshot")
        cluster.sql("DROP TABLE slow")
        backup(cluster, place)
    assert slow.wait(PATIENCE) == 0
    assert [it["tables"] for it in listed(place)] == [["t"]]
    assert "this one is not kept" in (tmp_path / "report").read_text()


def test_a_paused_prune_spares_a_later_backup(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = with_table(unstarted().start(env=fsyncs.env))
    cluster.node(2).kill(signal.SIGTERM)
    cluster.node(2).start()
    eventually(lambda: rows(cluster.node(2)))
    backup(cluster, place)
    # Node 1 waits at its marker, and then at its first fsync of `backups`, when it has chosen what to keep.
    with contextlib.ExitStack() as at_marker:
        at_marker.enter_context(fsyncs.hanging("*/place/running/pruning-*"))
        pruning = spawn("backup", place, "--url", cluster.node(1).url, "--keep", 1, output=tmp_path / "report")
        wait_until(lambda: list(place.glob("running/pruning-*")), "it begins to prune")
        with fsyncs.hanging("*/place/backups"):
            at_marker.close()
            wait_until(lambda: has_open(cluster.node(1), place / "backups"), "it has chosen")
            lapse_markers(place)
            add(cluster, 100)
            later = backup(cluster.node(2), place)
    assert pruning.wait(PATIENCE) == 0
    assert restored(cluster, place, "--backup", later["backup"]) == rows(cluster)


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_text("rot")])
def test_backups_outlive_the_file_that_marks_their_place(up, tmp_path, harm):
    cluster, place = with_table(up(nodes=1)), tmp_path / "place"
    backup(cluster, place)
    harm(place / "trefoil-backups")
    assert restored(cluster, place) == rows(cluster)
    assert backup(cluster, place, "--keep", 1)["moved_bytes"] == 0


def test_no_file_has_its_name_before_it_is_durable(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = with_table(unstarted(nodes=1).start(env=fsyncs.env))
    backup(cluster, place)
    named = lambda: {it: it.stat().st_ino for it in listing(place, "data/*/*/*") if ".draft-" not in it.name}
    before = named()
    add(cluster, 100)
    with fsyncs.failing("*/place/data/*/*/*"):
        running = spawn("backup", place, "--url", cluster.url, "--full", output=tmp_path / "report")
        wait_until(lambda: "failing the fsync" in "".join(cluster.logs().values()), "an fsync has failed")
        assert named() == before
    assert running.wait(PATIENCE) == 0

    before, failures = listed(place), "".join(cluster.logs().values()).count("failing the fsync")
    with fsyncs.failing("*/place/backups/*"):
        refusal(cluster, "backup", place, "--keep", 1)
    assert "".join(cluster.logs().values()).count("failing the fsync") > failures and listed(place) == before
    assert restored(cluster, place) == rows(cluster)

    with fsyncs.failing("*/place/pruned/*"):
        assert "was taken, but older ones could not be deleted" in refusal(cluster, "backup", place, "--keep", 1)
    assert listed(place)[:-1] == before


def test_a_file_that_an_interrupted_backup_left_is_read_before_it_is_shared(up, tmp_path):
    cluster, place = with_table(up(nodes=1), 1000), tmp_path / "place"
    for harm in [None, damage_largest]:
        (place / "backups" / backup(cluster, place)["backup"]).unlink()
        if harm:
            harm(place)
        report = backup(cluster, place)
        assert (report["moved_bytes"] > 10_000) == bool(harm)
        assert restored(cluster, place) == rows(cluster)
        for record in place.glob("backups/*"):
            record.unlink()


def test_a_file_that_was_found_damaged_is_not_shared_again(up, tmp_path):
    cluster, place = with_table(up(nodes=1), 1000), tmp_path / "place"
    first = backup(cluster, place)["backup"]
    for finder in [("backup", place, "--verify"), ("restore", place, "--table", "t", "--as", "u")]:
        damage_largest(place)
        assert "is damaged" in refusal(cluster, *finder)
        backup(cluster, place, "--keep", 9)
        assert restored(cluster, place) == restored(cluster, place, "--backup", first) == rows(cluster)
        assert backup(cluster, place)["moved_bytes"] == 0


def test_damage_that_was_found_while_the_place_could_not_be_written_is_not_shared_again(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = with_table(unstarted(nodes=1).start(env=fsyncs.env), 1000)
    backup(cluster, place)
    damage_largest(place)
    with fsyncs.failing("*/place/*"):
        assert "is damaged" in refusal(cluster, "backup", place, "--verify")
    backup(cluster, place)
    backup(cluster, place, "--verify")


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_damage_that_nobody_has_read_is_not_shared(unstarted, tmp_path, kind):
    cluster, folder = with_table(unstarted().start(env=DIRECT), 1000), tmp_path / "s3/bucket/place"
    with contextlib.ExitStack() as stack:
        place, env = folder, DIRECT
        if kind == "bucket":
            place, env = "s3://bucket/place", DIRECT | stack.enter_context(bucket(folder.parent, cluster.base_port + 40))
        backup(cluster, place, env=env)
        for has_changed in [False, True]:
            for file in folder.glob("data/*/*/*"):
                if file.stat().st_size > 10_000:
                    file.write_bytes(file.read_bytes()[:200] + b"rot" + file.read_bytes()[203:])
            if has_changed:
                add(cluster, 1000)
            backup(cluster, place, "--keep", 1, env=env)
            assert restored(cluster, place, env=env) == rows(cluster)


def test_a_file_that_cannot_be_read_is_sent_again(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = with_table(unstarted(nodes=1).start(env=fsyncs.env), 1000)
    first = backup(cluster, place)
    largest = max(listing(place, "data/*/*/*"), key=lambda it: it.stat().st_size)
    with fsyncs.failing(f"*/{largest.name}", calls="read"):
        assert backup(cluster, place)["moved_bytes"] > 10_000
    damage_largest(place)
    assert backup(cluster, place)["moved_bytes"] > 10_000
    assert backup(cluster, place)["moved_bytes"] == 0
    assert restored(cluster, place, "--backup", first["backup"]) == rows(cluster)


def test_a_table_whose_new_series_were_deleted_can_be_queried_when_restored(up, tmp_path):
    cluster, place = up(nodes=1), tmp_path / "place"
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k))")
    cluster.sql("""INSERT INTO t SELECT '2020-06-01'::timestamptz + s * interval '1 second', k, s
                   FROM generate_series(0, 999) a(s), generate_series(1, 5) b(k)""")
    cluster.sql("CHECKPOINT")
    backup(cluster, place)
    cluster.sql(f"""INSERT INTO t SELECT '2020-06-01 00:10', k, 1 FROM generate_series(1000, 1300) b(k);
                    DELETE FROM t WHERE time BETWEEN '2020-06-01 00:10' AND '2020-06-01 00:11'""")
    cluster.sql(f"BACKUP TO '{place}'")
    cluster.sql(f"RESTORE FROM '{place}' WITH (table = 't', as = 'u')")
    assert cluster.sql("SELECT count(*), sum(v) FROM u") == cluster.sql("SELECT count(*), sum(v) FROM t")
    assert "empty name" in refusal(cluster, "restore", place, "--table", "t", "--as", "")
    assert "at most 255 bytes" in refusal(cluster, "restore", place, "--table", "t", "--as", "n" * 256)


def test_a_restore_names_the_users_that_it_brings_back(up, tmp_path):
    cluster = up(nodes=1)
    cluster.sql("CREATE USER gone; CREATE USER stays")
    backup(cluster, tmp_path / "place")
    cluster.sql("DROP USER gone")
    said = trefoil("restore", tmp_path / "place", "--url", cluster.url).stdout
    assert 'user "gone" is brought back' in said and "stays" not in said


@pytest.mark.parametrize("status", [400, 403])
def test_a_stores_error_is_repeated_without_the_request_that_it_quotes(unstarted, status):
    class Store(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            token = self.headers["x-amz-security-token"]
            body = f"<Error><Code>BadSignature</Code><Request>{token} {token.encode().hex(' ')}</Request></Error>"
            self.send_response(status)
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    cluster = unstarted(nodes=1).start(env=DIRECT)
    with http.server.ThreadingHTTPServer(("127.0.0.1", cluster.base_port + 40), Store) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        with pytest.raises(psycopg.Error) as failure:
            cluster.sql(f"""BACKUP TO 's3://bucket/prefix' WITH (aws_access_key_id = 'key', aws_secret_access_key = 's',
                aws_session_token = 'THETOKEN', aws_endpoint = 'http://127.0.0.1:{store.server_port}')""")
        store.shutdown()
    shown = f"{failure.value} {cluster.sql('SELECT * FROM system.audit')} {cluster.logs()}"
    assert "BadSignature" in str(failure.value) and "THETOKEN" not in shown and b"THETOKEN".hex(" ") not in shown


def test_keys_in_a_url_are_refused_and_kept_nowhere(unstarted, tmp_path):
    cluster, errors = unstarted(nodes=1).start(env=DIRECT), []
    keys = "aws_access_key_id = 'key', aws_secret_access_key = 'very-secret'"
    with bucket(tmp_path / "s3/bucket", cluster.base_port + 40) as store:
        url = store["AWS_ENDPOINT_URL"]
        for place, endpoint in [
            ("s3://key:hunter2@bucket/place", url),
            ("s3://key:a/hunter2@bucket/place", url),
            ("s3://bucket/place?AWS_SECRET_ACCESS_KEY=hunter2", url),
            ("s3://bucket/place", url.replace("//", "//key:hunter2@")),
        ]:
            with pytest.raises(psycopg.errors.InvalidParameterValue) as failure:
                cluster.sql(f"BACKUP TO '{place}' WITH ({keys}, aws_endpoint = '{endpoint}')")
            errors.append(str(failure.value))
        listed = trefoil("backup", "s3://key:hunter2@bucket/place", "--list", env=DIRECT | store, check=False)
    assert listed.returncode != 0
    errors.append(listed.stderr)
    assert "hunter2" not in f"{errors} {cluster.sql('SELECT * FROM system.audit')} {cluster.logs()}"


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_overlapping_backups_prunes_pauses_and_kills_leave_every_listed_backup_whole(unstarted, tmp_path, kind):
    """`crates/backup/src/simulation.rs` tries far more orders of the requests. This has the real nodes."""
    chance, keep = random.Random(int(os.environ.get("BACKUP_SEED", 1))), 3
    cluster, folder = with_table(unstarted().start(env=DIRECT)), tmp_path / "s3/bucket/place"
    with contextlib.ExitStack() as stack:
        place, env = folder, DIRECT
        if kind == "bucket":
            place, env = "s3://bucket/place", DIRECT | stack.enter_context(bucket(folder.parent, cluster.base_port + 40))
            plant(folder.with_name("taken"), *FOREIGN)
            assert "is not empty" in trefoil("backup", "s3://bucket/taken", "--url", cluster.url, env=env, check=False).stderr
        confirmed = [backup(cluster, place, env=env)]
        foreign, commands = plant(folder, *FOREIGN), []
        stack.callback(lambda: [command.kill() for command, _ in commands])

        def begin(node):
            flags = ["--full"] * (chance.random() < 0.3) + ["--keep", keep] * (chance.random() < 0.7)
            output = tmp_path / f"report-{len(commands)}"
            commands.append((spawn("backup", place, "--url", node.url, "--json", *flags, output=output, env=env), output))
            return commands[-1][0]

        for turn in range(6):
            victim, *others = chance.sample(cluster.nodes, 3)
            add(victim, 1000 * turn, 200, day=chance.randint(1, 9))
            lapse_markers(folder)
            first = begin(victim)
            begin(others[0])
            time.sleep(chance.uniform(0, 0.3))
            if turn % 3 == 2:
                victim.kill()
                victim.start(env=DIRECT)
            elif turn % 3 == 1:
                first.kill()
            with victim.paused() if turn % 3 == 0 else contextlib.nullcontext():
                eventually(lambda: others[1].sql(f"DELETE FROM t WHERE k = {turn}"))
                lapse_markers(folder)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    begin(others[1]).wait(5)
        for command, output in commands:
            if command.wait(3 * PATIENCE) == 0:
                confirmed.append(json.loads(output.read_text()))

        found = listed(place, env=env)
        snapshots = [it["snapshot"] for it in found]
        assert snapshots == sorted(snapshots) and are_untouched(foreign)
        for it in confirmed:
            assert it["snapshot"] in snapshots or sum(other >= it["snapshot"] for other in snapshots) >= keep
        for it in found:
            assert restored(cluster, place, "--backup", it["backup"], env=env) == rows(cluster, snapshot=it["snapshot"])
