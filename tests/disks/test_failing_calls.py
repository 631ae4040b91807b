"""An error of the disk that passes, or a power cut, costs time and never data.

`START_SWEEP=all` fails every call of a start, and `DISK_ROUNDS=1000` runs that many rounds of random faults.
"""

import collections
import contextlib
import errno
import os
import random
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Load, eventually, listing, readings, trefoil, wait_until
from harness.fsync import CALLS, Power
from harness.readings import LAYOUTS, grid, row
from harness.steps.corruption import flip
from harness.steps.failing_calls import CHURNING, filled, forget_panics, pytestmark, revive, rows_served  # noqa: F401
from harness.steps.verify import swap_in_forgery


def test_a_log_that_found_no_room_for_a_moment_is_whole_at_the_next_start(unstarted, fsyncs):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    rows = filled(cluster)
    with fsyncs.failing("*.raftlog", "write", errno.ENOSPC) as failed:
        wait_until(lambda: len(failed()) > 3, "the log has tried again")
    wait_until(lambda: readings.copy(cluster, grid(range(25, 26))) or True, "a write is saved")
    cluster.node(1).kill(signal.SIGTERM)
    assert rows_served(cluster, fsyncs) == rows + sorted(grid(range(25, 26)))


@pytest.mark.parametrize("call", ["create", "write", "unlink"])
def test_the_log_outlives_a_full_disk_as_it_changes_files_and_purges_them(unstarted, fsyncs, call):
    cluster = unstarted(nodes=1, **CHURNING).start(fsyncs.env)
    cluster.sql(readings.create())
    node = cluster.node(1)
    with Load([node]) as load:
        for files in ["*.raftlog", "*.rewrite"] if call == "write" else ["*.raftlog"]:
            with fsyncs.failing(files, call, errno.ENOSPC, times=4) as failed:
                wait_until(lambda: len(failed()) == 4 or not node.is_running(), "four calls have failed")
            assert node.is_running()
            load.advance()
    node.kill()
    rows_served(cluster, fsyncs)
    load.check(node)


def test_a_power_cut_can_tear_only_the_last_batch_that_the_log_has_moved(unstarted, fsyncs):
    """A start checks the entries of no other, and a torn copy would replace the sound one."""
    cluster = unstarted(nodes=1, wal_size="8MiB").start(fsyncs.env)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 16)")
    insert = "INSERT INTO t SELECT now(), i, md5(random()::text) FROM generate_series(1, 16000) AS g(i)"
    # While no flush ends, the log must keep every entry.
    with fsyncs.hanging("*.segment"), fsyncs.watching("*.rewrite", "write fsync") as calls:
        order = lambda: " ".join(call for call, _ in calls())
        while order().count("write") < 4 and len(list(cluster.node(1).data.glob("log/*.raftlog"))) < 20:
            cluster.sql(insert)
        wait_until(lambda: order().count("write") >= 4, "the log has moved several batches")
    assert "write write" not in order()


@pytest.mark.parametrize("times", [1, 3])
def test_a_log_that_cannot_be_read_is_left_as_it_is(unstarted, fsyncs, times):
    """The node gets over one failed read by looking again, and gives up at three in a row."""
    cluster = unstarted(nodes=1)
    power, node = Power(cluster.node(1)), cluster.node(1)
    cluster.start(fsyncs.env).sql(readings.create(shards=1))
    # Values that do not compress, so that reading the log takes many calls.
    rng = random.Random(0)
    rows = sorted(it._replace(value=rng.random()) for it in grid(600))
    for start in range(0, len(rows), 1920):
        readings.copy(cluster, rows[start : start + 1920])
    power.cut(keeps_names=True)
    [file] = node.data.glob("log/*.raftlog")
    before = file.read_bytes()
    # The reads that are let through are those of the header, and of the first batches.
    with fsyncs.failing(file, "read", skip=8, times=times) as failed:
        revive(cluster, fsyncs)
        wait_until(lambda: failed() and (not node.is_running() or has_answered(node)), "it has ended, or serves")
        assert node.is_running() or file.read_bytes() == before
    assert rows_served(cluster, fsyncs) == rows


@pytest.mark.parametrize("call", "open create read write fsync stat list".split())
def test_a_node_serves_all_its_rows_whichever_call_of_its_start_has_failed(unstarted, fsyncs, call):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(1)
    node.kill()
    stopped = shutil.copytree(node.data, node.dir / "stopped")

    def go_back():
        cluster.kill(cluster.running())
        shutil.rmtree(node.data)
        shutil.copytree(stopped, node.data)
        node.forget_mark()

    go_back()
    with fsyncs.watching(f"{node.data}*", call) as calls:
        assert rows_served(cluster, fsyncs) == rows
        counts = collections.Counter(path for _, path in calls() if "/scratch" not in path)
    assert counts
    for path, count in counts.items():
        # The node looks again at much that has failed, so a failure must last for some calls to be seen at all.
        cases = [(skip, times) for skip in range(count) for times in (1, 6)]
        if os.environ.get("START_SWEEP") != "all":
            cases = [(skip, 6) for skip in sorted({0, count // 2})]
        for skip, times in cases:
            go_back()
            with fsyncs.failing(path, call, skip=skip, times=times) as failed:
                revive(cluster, fsyncs)
                wait_until(lambda: failed() or has_answered(node), "the call has failed, or was not made")
            assert rows_served(cluster, fsyncs) == rows, (path, skip, times)
            assert not (node.data / "retired").exists()
    forget_panics(cluster)


def has_answered(node):
    with contextlib.suppress(psycopg.OperationalError), node.connect(connect_timeout=2) as connection:
        return connection.execute("SELECT count(*) FROM readings").fetchall()


def test_the_first_files_of_a_cluster_outlast_a_power_cut(unstarted, fsyncs):
    cluster = unstarted()
    powers = [Power(node) for node in cluster.nodes]
    rows = filled(cluster.start(fsyncs.env))
    cluster.kill(cluster.nodes)
    for power in powers:
        power.cut()
    assert rows_served(cluster, fsyncs) == rows


@pytest.mark.parametrize("nodes", [1, 3])
def test_replicas_come_back_by_themselves_after_a_moment_of_failed_reads_on_all(unstarted, fsyncs, nodes):
    cluster = unstarted(nodes).start(fsyncs.env)
    rows = filled(cluster)
    cluster.sql("CHECKPOINT")

    def are_all_out():
        with contextlib.suppress(psycopg.Error):
            readings.read(cluster)
        return {replica.state for replica in cluster.replicas()} == {"repairing"}

    with fsyncs.failing("*.segment", "read"):
        wait_until(are_all_out, "every replica is out of service")
        # A salvage that the error ends in the middle of has found damage, and mends it like any other.
        wait_until(lambda: all("cannot salvage" in node.log() for node in cluster.nodes), "each has given up once")
    cluster.settle()
    assert readings.read(cluster) == rows


@pytest.mark.parametrize("files, call", [("[0-9]", "fsync"), ("*/manifest", "read"), ("[0-9]", "list")])
def test_replicas_that_none_of_their_nodes_could_open_are_opened_again(unstarted, fsyncs, files, call):
    cluster = unstarted().start(fsyncs.env)
    rows = filled(cluster)
    cluster.kill(cluster.nodes)
    with fsyncs.failing(f"*/replicas/{files}", call):
        revive(cluster, fsyncs)
        has_failed = lambda log: "is damaged" in log or "cannot start the replica" in log
        wait_until(lambda: all(has_failed(node.log()) for node in cluster.nodes), "all have failed")
    cluster.settle()
    assert readings.read(cluster) == rows


def test_a_note_of_damage_that_cannot_be_read_for_a_while_does_not_end_a_replica(unstarted, fsyncs):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(1)
    cluster.sql("CHECKPOINT")
    note = cluster.folder_of(cluster.replicas()[0]) / "damage"

    def is_noted():
        with contextlib.suppress(psycopg.Error):
            readings.read(cluster)
        return note.exists()

    with fsyncs.failing("*.segment", "read"):
        wait_until(is_noted, "the replica has noted the error")
    cluster.settle()
    node.kill()
    with fsyncs.failing(note, "read"):
        node.start(env=fsyncs.env)
        wait_until(lambda: [it.state for it in cluster.replicas()] == ["repairing"], "it has started without the note")
    assert rows_served(cluster, fsyncs) == rows


def test_a_replica_that_was_outvoted_stays_so_when_it_finds_no_room_to_note_that_again(unstarted, fsyncs, tmp_path):
    cluster = unstarted().start(fsyncs.env)
    replica, rows = swap_in_forgery(cluster, tmp_path)
    victim, folder = cluster.node(replica.node), cluster.folder_of(replica)
    # No copy can take its place meanwhile.
    with fsyncs.failing(f"{folder}/from-node-*", "mkdir"):
        victim.start(env={**fsyncs.env, "TREFOIL_SCRUB_INTERVAL": "200ms"})
        wait_until(lambda: (folder / "damage").exists() and (folder / "damage").read_bytes(), "it has been outvoted")
        with fsyncs.failing(f"{folder}/damage*", "write", errno.ENOSPC) as failed:
            wait_until(failed, "it has tried to note that again")
            victim.kill()
        victim.start(env=fsyncs.env)

        def answer():
            with contextlib.suppress(psycopg.Error):
                return readings.read(victim, layout=replica.layout)
            return any(it.node == victim.number and it.state == "repairing" for it in cluster.replicas()) and "none"

        assert wait_until(answer, "it answers, or is out of service") == "none"
    assert eventually(lambda: readings.read(victim, layout=replica.layout)) == sorted(rows)


def test_an_earlier_disk_is_not_deleted_because_it_cannot_be_read(unstarted, fsyncs):
    other, cluster = unstarted(nodes=1).start(), unstarted(nodes=1).start()
    filled(other)
    node = cluster.node(1)
    for one in other, cluster:
        one.kill(one.nodes)
    # Only its identity shows that it is from another cluster, and its catalog that it is ahead.
    former = shutil.copytree(other.node(1).data, node.data / f"former-{1:032x}")
    with fsyncs.failing(f"{former}/[ic]*", "read"):
        node.start(env=fsyncs.env)
        is_named = lambda: "kept_disk" in [it.kind for it in node.sql("SELECT kind FROM system.problems")]
        wait_until(lambda: not former.exists() or is_named(), "the node has decided")
    assert listing(former, "replicas/*/*.segment")


def test_a_node_that_starts_afresh_on_a_full_disk_waits_for_room(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    node = cluster.node(3)
    node.kill()
    shutil.rmtree(node.data / "log")
    with fsyncs.failing(node.data / "disk.new", "create", errno.ENOSPC) as failed:
        revive(cluster, fsyncs)
        wait_until(failed, "it has found no room for its new name")
        wait_until(lambda: not node.is_running() or len(failed()) > 1, "it has ended, or tried again")
    assert len(failed()) > 1
    wait_until(lambda: cluster.value("SELECT incarnation FROM system.nodes WHERE node = 3") == 1, "it has a new name")
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))


def test_replicas_that_lack_different_files_mend_one_another_after_a_restart(cluster):
    cluster.sql(readings.create(shards=1))
    rows = [row(3600 * hour + second, turbine) for hour in range(3) for second in range(60) for turbine in range(8)]
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")
    lost = [sorted(cluster.inspect(it), key=lambda it: it["time"]["first"])[it.node - 1] for it in cluster.replicas()]
    assert len({segment["time"]["first"] for segment in lost}) == 3
    cluster.kill(cluster.nodes)
    for segment in lost:
        os.remove(segment["path"])
    for node in cluster.nodes:
        node.start()
    cluster.settle()
    for layout in LAYOUTS:
        assert readings.read(cluster, layout=layout) == sorted(rows)


def test_salvaging_spares_a_segment_that_an_earlier_copy_left_a_link_to(up):
    cluster = up(block_rows=64)
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, grid(60))
    cluster.sql("CHECKPOINT")
    folders = {it.node: cluster.folder_of(it) for it in cluster.replicas()}
    cluster.kill(cluster.nodes)
    segments = {node: max(folder.glob("*.segment")) for node, folder in folders.items()}
    witnesses = {node: cluster.node(node).dir / "witness" for node in folders}
    for node, segment in segments.items():
        # So it is after a crash between installing a peer's files and removing the folder that they came in.
        for peer in set(folders) - {node}:
            (folders[node] / f"from-node-{peer}").mkdir()
            (folders[node] / f"from-node-{peer}" / segments[peer].name).hardlink_to(segment)
        flip(segment, node / 10)
        witnesses[node].hardlink_to(segment)
    before = {node: file.read_bytes() for node, file in witnesses.items()}
    for node in cluster.nodes:
        node.start()

    def has_salvaged():
        with contextlib.suppress(psycopg.Error):
            readings.read(cluster)
        return any("salvage" in node.log() for node in cluster.nodes)

    wait_until(has_salvaged, "a replica has tried to salvage its rows")
    assert [node for node, file in witnesses.items() if file.read_bytes() != before[node]] == []
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(60))


def test_a_node_with_an_old_catalog_file_keeps_the_replicas_that_came_back_to_it(unstarted, fsyncs):
    cluster = unstarted(nodes=4).start(fsyncs.env)
    rows, node = filled(cluster, shards=8), cluster.node(4)
    held = lambda: {it.partition for it in cluster.replicas() if it.node == 4 and it.state == "ready"}
    cluster.settle()
    node.kill(signal.SIGTERM)
    node.start(env=fsyncs.env)
    with fsyncs.watching(node.data / "catalog", "rename") as saves:
        cluster.sql("CREATE TABLE other (time timestamptz PRIMARY KEY)")
        wait_until(saves, "its catalog file has its replicas")
    cluster.settle()
    before = held()

    with fsyncs.failing(node.data / "catalog.new", "create"):
        with fsyncs.watching(f"{node.data}/replicas/*/manifest", "unlink") as removals:
            trefoil("drain", 4, "--url", cluster.url)
            trefoil("drain", 4, "--undo", "--url", cluster.url)
            wait_until(lambda: held() & before, "a replica has come back")
            cluster.settle()
            node.kill()
            node.start(env=fsyncs.env)
            assert eventually(lambda: readings.read(node)) == rows
            cluster.settle()
            assert removals() == []
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == rows
    wait_until(lambda: trefoil("verify", "--url", cluster.url, check=False).returncode == 0, "verify passes")


def test_a_replica_that_found_no_descriptor_starts_once_there_are_some(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    with fsyncs.failing("*/replicas/*", "list open", errno.EMFILE), ThreadPoolExecutor() as threads:
        threads.submit(readings.insert, cluster, [row()])
        wait_until(lambda: all("cannot start the replica" in it.log() for it in cluster.nodes), "all have failed")
    eventually(lambda: readings.insert(cluster, [row()]))
    cluster.settle()


def test_a_query_that_finds_no_descriptors_for_its_stages_may_be_tried_again(cluster):
    rows, node = filled(cluster, shards=4), cluster.node(1)
    query = "SELECT count(*) FROM readings AS a JOIN readings AS b USING (time, turbine, sensor)"
    with node.connect() as connection:
        connection.execute("SET trefoil.distribute = on")
        count = lambda: connection.execute(query).fetchone()[0]
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)

        def has_failed_at_its_stages():
            assert eventually(count) == len(rows)
            # This leaves a worker idle, as a rule, so that only the stages need descriptors.
            eventually(lambda: connection.execute("EXPLAIN " + query))
            time.sleep(0.2)
            resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            try:
                count()
            except psycopg.Error as error:
                assert error.sqlstate in ("53000", "57P03"), error
                return "cannot connect" in str(error)
            finally:
                resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)

        wait_until(has_failed_at_its_stages, "it has found none")
        assert eventually(count) == len(rows)


def test_a_node_that_cannot_list_or_remove_its_replicas_does_so_later(unstarted, fsyncs):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    filled(cluster)
    node = cluster.node(1)
    with fsyncs.failing("*/replicas/*", "unlink", times=1):
        with fsyncs.failing("*/replicas", "list", errno.EMFILE) as failed:
            cluster.sql("DROP TABLE readings")
            with contextlib.suppress(psycopg.Error):
                cluster.sql("PURGE TRASH")
            wait_until(failed, "it has tried")
        wait_until(lambda: not node.is_running() or not any(node.data.glob("replicas/*")), "the replica is removed")
    assert node.is_running()


def test_a_replica_that_is_slow_to_stop_holds_up_no_other(unstarted, fsyncs):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    filled(cluster)
    cluster.sql("CHECKPOINT")
    cluster.sql(readings.create("other", shards=1))
    node, [old] = cluster.node(1), cluster.replicas()
    with ThreadPoolExecutor() as threads, fsyncs.hanging(f"{cluster.folder_of(old)}/*.segment", calls="read") as hung:
        threads.submit(trefoil, "verify", "--url", cluster.url, check=False)
        wait_until(hung, "the audit holds the replica")
        with fsyncs.watching(node.data / "catalog", "rename") as saves:
            cluster.sql("DROP TABLE readings")
            cluster.sql("PURGE TRASH")
            for table in "ab":
                earlier = len(saves())
                cluster.sql(readings.create(table))
                wait_until(lambda: len(saves()) > earlier, "the catalog is saved")
        wait_until(lambda: readings.insert(cluster, [row()], "other") or True, "a new window takes a row", timeout=30)
    wait_until(lambda: not cluster.folder_of(old).exists(), "the replica is removed")


FILES = ["log/*.raftlog", "log/*", "log", "*.segment", "*.series", "*/manifest*", "replicas/*", "*"]


@pytest.mark.parametrize("nodes", [1, 3])
def test_random_failing_calls_and_power_cuts_lose_nothing_and_need_no_operator(unstarted, fsyncs, nodes):
    cluster = unstarted(nodes, **CHURNING)
    powers = [Power(node) for node in cluster.nodes]
    cluster.start(fsyncs.env).sql(readings.create(shards=2))
    rng = random.Random(os.environ.get("DISK_SEED", "0"))

    def keeps_writing(load):
        goals = [len(writer.saved) + 4 for writer in load._writers]

        def has_advanced():
            revive(cluster, fsyncs)
            return all(len(writer.saved) >= goal for writer, goal in zip(load._writers, goals))

        wait_until(has_advanced, "every writer has saved more")

    with Load(cluster.nodes) as load:
        for round in range(int(os.environ.get("DISK_ROUNDS", 6))):
            keeps_writing(load)
            victim = rng.choice([str(rng.randint(1, nodes)), "*"])
            files, skip = f"{cluster.dir}/node-{victim}/data/{rng.choice(FILES)}", rng.randrange(20)
            calls, error = " ".join(rng.sample(CALLS.split(), 4)), rng.choice([None, errno.EIO, errno.ENOSPC])
            when = {"skip": skip, "times": rng.choice([1, 3, 30])}
            print(round, files, calls, error, when)
            rule = fsyncs.failing(files, calls, error, **when) if error else fsyncs.killing(files, CALLS, skip=skip, times=1)
            with rule as hits:
                # Some of these calls are made seldom, or never.
                with contextlib.suppress(TimeoutError):
                    wait_until(lambda: len(hits()) >= (when["times"] if error else 1), "the rule is spent", timeout=1)
            if not error or rng.random() < 0.5:
                share, keeps_names = rng.choice([0, 0.5, 0.9]), rng.random() < 0.5
                for power in powers if victim == "*" else [powers[int(victim) - 1]]:
                    power.cut(keeps_names, lambda *_: rng.random() < share)
        keeps_writing(load)
    rows_served(cluster, fsyncs)
    cluster.settle()
    for layout in LAYOUTS if nodes > 1 else ["auto"]:
        load.check(cluster, layout=layout)
    # The first may report an error that has passed.
    cluster.verify(check=False)
    cluster.verify()
    assert not any(list(node.data.glob("former-*")) for node in cluster.nodes)
    forget_panics(cluster)
