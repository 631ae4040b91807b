"""A node outlives a call of its log that fails, a full disk and a flush that hangs, and replaces a log that cannot be read."""

import contextlib
import errno
import itertools
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Load, eventually, listing, readings, releases, trefoil, wait_until
from harness.fsync import Power
from harness.known_issues import StillBroken, known_issue
from harness.readings import LAYOUTS, grid
from harness.steps.failing_calls import CHURNING, filled, forget_panics, pytestmark, revive, rows_served  # noqa: F401
from harness.steps.failing_log import one_partition
from harness.steps.old_disks import restart_without_a_join_list
from harness.steps.overdue_nodes import fill_disk, give_node_3_a_small_disk
from harness.steps.recovery import recover
from harness.waiting import PATIENCE


def incarnation(cluster, number):
    return cluster.value(f"SELECT incarnation FROM system.nodes WHERE node = {number}")


def keeping_its_files(fsyncs, node):
    """A rule names files by their paths. So it must end before new ones take those, as a bad sector would not hit them."""
    return fsyncs.hanging(node.data / "former-*", calls="mkdir")


def starts(node):
    return node.log().count("serving clients")


@pytest.mark.parametrize(
    "files, call, error, times",
    [
        ("*.raftlog", "write", errno.EIO, 1),
        ("*.raftlog", "write", errno.EDQUOT, 3),
        ("*.raftlog", "create", errno.EIO, 3),
        ("*.raftlog", "stat", errno.EIO, 7),
        ("*.raftlog", "unlink", errno.EIO, 3),
        ("*.rewrite", "write", errno.EIO, 3),
        ("*/mark", "write", errno.EIO, 3),
        ("*/log", "open", errno.EMFILE, 1),
        ("*/log", "open", errno.EIO, 3),
    ],
)
def test_a_node_outlives_a_failed_call_of_its_log(unstarted, fsyncs, files, call, error, times):
    cluster = unstarted(nodes=1, **CHURNING | {"wal_size": "64KiB"})
    node, power = cluster.node(1), Power(cluster.node(1))
    cluster.start(fsyncs.env).sql(readings.create())
    # A purge that cannot open the folder has a test of its own.
    threads = "log-writer" if call == "open" else "*"
    with Load([node]) as load:
        with fsyncs.failing(files, call, error, times=times, threads=threads) as failed:
            wait_until(lambda: len(failed()) == times or not node.is_running(), "the calls have failed")
        assert node.is_running()
        load.advance(batches=4)
    assert starts(node) == 1
    power.cut()
    rows_served(cluster, fsyncs)
    load.check(node)


def test_a_purge_outlives_reads_that_fail(unstarted, fsyncs):
    cluster = unstarted(nodes=1, wal_size="256KiB").start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(1)
    cluster.sql(readings.create("busy"))
    with fsyncs.failing("*.raftlog", "read", times=10, threads="log-purger") as failed:
        wait_until(lambda: readings.copy(node, grid(10), "busy") or len(failed()) == 10, "the purge has tried again")
    wait_until(lambda: not (node.data / "log" / f"{1:016}.raftlog").exists(), "the first file is purged")
    assert starts(node) == 1
    node.kill()
    assert rows_served(cluster, fsyncs) == rows


def test_the_catalog_is_saved_once_its_entries_hold_up_a_purge(up):
    node = up(nodes=1, wal_size="256KiB").node(1)
    node.sql(readings.create())
    for days in range(1, 41):
        node.sql(f"ALTER TABLE readings SET (trash_retention = '{days} days')")
    state = lambda: [file.read_bytes() for file in node.data.glob("voter")]
    before = state()
    wait_until(lambda: readings.copy(node, grid(10)) or state() != before, "it has been saved")


def test_a_node_starts_over_by_itself_if_a_purge_cannot_open_the_logs_folder(unstarted, fsyncs):
    cluster = unstarted(nodes=1, wal_size="64KiB").start(fsyncs.env)
    node, tables = cluster.node(1), (f"quiet_{number}" for number in itertools.count())
    cluster.sql(readings.create())

    def has_changed_files():
        """A purge moves the entries of quiet groups, and those of each table fill a file."""
        with contextlib.suppress(psycopg.Error):
            node.sql(readings.create(table := next(tables), shards=1))
            readings.copy(node, grid(100), table)
        return failed()

    with Load([node]) as load:
        with fsyncs.failing("*/log", "open", errno.EMFILE, times=1, threads="log-purger") as failed:
            wait_until(has_changed_files, "a purge has changed files")
        wait_until(lambda: starts(node) == 2 or not node.is_running(), "it serves again, or has ended")
        assert node.is_running()
        load.advance(batches=4)
    load.check(node)


@pytest.mark.parametrize("files", ["*.raftlog", "*/log"])
def test_a_failed_fsync_of_the_log_is_not_tried_again(unstarted, fsyncs, files):
    cluster = unstarted(nodes=1, **CHURNING).start(fsyncs.env)
    cluster.sql(readings.create())
    node = cluster.node(1)
    with Load([node]), fsyncs.failing(files, threads="log-writer") as failed:
        wait_until(lambda: not node.is_running(), "the node has stopped")
        assert len(failed()) == 1
    forget_panics(cluster)


@pytest.mark.parametrize("skip", range(4))
def test_a_node_whose_log_fails_to_sync_as_it_starts_exits_and_says_why(unstarted, fsyncs, skip):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(1)
    node.kill()
    with fsyncs.failing("*.raftlog", skip=skip):
        revive(cluster, fsyncs)
        assert cluster.processes[-1].wait(PATIENCE) == 1
    assert "the node cannot go on" in node.log()
    assert rows_served(cluster, fsyncs) == rows
    forget_panics(cluster)


@pytest.mark.parametrize("file", ["log/*.raftlog", "catalog", "identity"])
def test_a_node_whose_log_can_never_be_read_is_rebuilt_without_an_operator(unstarted, fsyncs, file):
    cluster = unstarted().start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(3)
    node.kill()
    with keeping_its_files(fsyncs, node), fsyncs.failing(f"{node.data}/{file}", "read"):
        revive(cluster, fsyncs)
        wait_until(lambda: not node.is_running() or "start afresh" in node.log(), "it has decided")
    assert "start afresh" in node.log()
    wait_until(lambda: incarnation(cluster, 3) == 1, "it has a new name")
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == rows


@pytest.mark.parametrize("file, fault", [("format", "unreadable"), ("format", "damaged")])
def test_a_bad_file_that_few_disks_have_costs_one_rebuild(unstarted, fsyncs, file, fault):
    with releases.of_format_17():
        cluster = unstarted().start()
    cluster.stop()
    cluster.start(env := fsyncs.env)
    releases.until_current_format(cluster)
    rows, node = filled(cluster), cluster.node(3)
    assert (node.data / "format").exists(), "an upgraded disk has this file"
    node.kill()
    if fault == "damaged":
        (node.data / file).write_bytes(bytes(20))
    with fsyncs.failing(node.data / file, "read") if fault == "unreadable" else contextlib.nullcontext():
        with contextlib.suppress(AssertionError):
            node.start(env=env)
        wait_until(lambda: starts(node) == 2 or not node.is_running(), "it serves again, or has ended")
        assert node.is_running()
        assert eventually(lambda: readings.read(node)) == rows
    wait_until(lambda: incarnation(cluster, 3) == 1, "it has one new name")
    node.kill()
    with releases.of_format_17():
        refusal = trefoil("node", "--config", node.dir / "config.toml", check=False)
    assert refusal.returncode and f"format version {releases.FORMAT}" in refusal.stderr, "the old release is kept from its new disk"


def test_a_node_that_can_read_none_of_its_files_is_rebuilt_without_an_operator(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(3)
    node.kill()
    with fsyncs.failing(node.data / "*", "read"):
        revive(cluster, fsyncs)
        wait_until(lambda: not node.is_running() or "start afresh" in node.log(), "it has decided")
        assert "start afresh" in node.log()
        # A disk that cannot read even a new file takes nobody's place.
        since_retiring = lambda: node.log().partition("cannot go on")[2]
        wait_until(lambda: "keeps its disk" in since_retiring(), "it has started over, and waits again")
        assert incarnation(cluster, 3) == 0
    wait_until(lambda: incarnation(cluster, 3) == 1, "it has a new name")
    assert eventually(lambda: readings.read(node)) == rows


def test_a_founder_that_can_read_none_of_its_old_files_finds_its_peers_and_keeps_the_files(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    restart_without_a_join_list(cluster.node(1), fsyncs.env)
    trefoil("status", "--wait", "--url", cluster.url)
    rows, node = filled(cluster), cluster.node(1)
    node.kill()
    node.forget_mark()
    with fsyncs.failing(f"{node.data}/former-*", "read"):
        with keeping_its_files(fsyncs, node) as admitted, fsyncs.failing(f"{node.data}/[!r]*", "read"):
            revive(cluster, fsyncs)
            wait_until(lambda: not node.is_running() or admitted(), "it has ended, or been admitted again")
            assert node.is_running()
        kinds = lambda: [it.kind for it in cluster.sql("SELECT kind FROM system.problems")]
        wait_until(lambda: "kept_disk" in kinds(), "it says that it keeps what it cannot read")
    assert listing(node.data, "former-*/replicas/*/manifest")
    assert eventually(lambda: readings.read(node)) == rows


def test_a_running_node_that_cannot_read_its_entries_is_rebuilt_without_an_operator(unstarted, fsyncs):
    """A start reads only the end of each batch, and a group reads its entries later."""
    cluster = unstarted().start(fsyncs.env)
    rows, node = filled(cluster), cluster.node(3)
    node.kill()
    files = f"{node.data}/log/*.raftlog"
    failing = lambda threads: fsyncs.failing(files, "read", threads=threads)
    with keeping_its_files(fsyncs, node), failing("log-reader"), failing("control"):
        revive(cluster, fsyncs)
        wait_until(lambda: not node.is_running() or "start afresh" in node.log(), "it has decided")
    assert starts(node) and "start afresh" in node.log()
    wait_until(lambda: incarnation(cluster, 3) == 1, "it has a new name")
    assert eventually(lambda: readings.read(node)) == rows


@pytest.mark.parametrize("file", ["log/*.raftlog", "*"])
def test_logs_that_cannot_be_read_are_kept_while_the_cluster_needs_them(unstarted, fsyncs, file):
    cluster = unstarted().start(fsyncs.env)
    rows, victims = filled(cluster), cluster.nodes[1:]
    cluster.kill(victims)
    with fsyncs.failing(f"*/node-[23]/data/{file}", "read"):
        revive(cluster, fsyncs)
        has_asked = lambda node: "may not go yet" in node.log() or not node.is_running()
        wait_until(lambda: all(map(has_asked, victims)), "both have asked whether they may go")
    assert len(cluster.running()) == 3
    for node in cluster.nodes:
        assert eventually(lambda: readings.read(node)) == rows
    assert [incarnation(cluster, node.number) for node in victims] == [0, 0]


@pytest.mark.parametrize("file", ["log/*.raftlog", "catalog", "*"])
def test_nodes_that_missed_a_recovery_do_not_vouch_for_its_survivor(unstarted, fsyncs, file):
    cluster = unstarted().start(fsyncs.env)
    _, (survivor, *lost) = filled(cluster), cluster.nodes
    cluster.kill(lost)
    recover(survivor, *lost)
    eventually(lambda: readings.copy(survivor, grid(range(25, 26))))
    survivor.kill()
    with fsyncs.failing(f"{survivor.data}/{file}", "read"):
        # The other two are a sound majority of their own epoch, while the survivor cannot start.
        revive(cluster, fsyncs)
        has_answer = lambda: "a peer is in epoch 0" in survivor.log() or "cannot go on" in survivor.log()
        wait_until(has_answer, "it has asked whether it may go")
        assert "cannot go on" not in survivor.log()
        cluster.kill(lost)
    assert eventually(lambda: readings.read(survivor)) == sorted(grid(26))


def test_running_nodes_that_all_fail_to_read_their_logs_do_not_vouch_for_one_another(unstarted, fsyncs):
    cluster = unstarted(wal_size="256KiB").start(fsyncs.env)
    rows = filled(cluster)
    cluster.sql(readings.create("busy"))
    all_say = lambda text: all(text in node.log() for node in cluster.nodes)
    # The first file has only entries that were applied long ago, so every member stays sound.
    with fsyncs.failing(f"*/log/{1:016}.raftlog", "read"):
        wait_until(lambda: readings.copy(cluster, grid(10), "busy") or all_say("keeps its disk"), "all purges have failed")
        problems = lambda: [it.kind for it in cluster.sql("SELECT kind FROM system.problems")]
        wait_until(lambda: problems().count("unreadable_log") == 3, "all say so")
        has_asked = lambda node: "may not go yet" in node.log() or "cannot go on" in node.log()
        wait_until(lambda: all(map(has_asked, cluster.nodes)), "all have asked whether they may go")
    assert rows_served(cluster, fsyncs) == rows
    assert not any("start afresh" in node.log() for node in cluster.nodes)


def test_a_node_that_must_retire_a_full_disk_waits_for_room(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    node = cluster.node(3)
    node.kill()
    log = shutil.move(node.data / "log", node.dir / "lost")
    with fsyncs.failing(node.data / "retired.new", "create", errno.ENOSPC) as failed:
        revive(cluster, fsyncs)
        wait_until(failed, "it has found no room for its note")
        # It must not forget what it has found, even if it would not find that again.
        shutil.move(log, node.data / "log")
        wait_until(lambda: not node.is_running() or len(failed()) > 2, "it has ended, or tried again")
        assert len(failed()) > 2
    wait_until(lambda: incarnation(cluster, 3) == 1, "it has a new name")
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))


@pytest.mark.parametrize(
    "files, call",
    [("lock", "create"), ("disk.new", "write"), ("identity.new", "write"), ("log/*.raftlog", "write"), ("log/mark", "write")],
)
def test_nodes_that_find_their_disks_full_as_they_first_start_wait_for_room(unstarted, fsyncs, files, call):
    cluster = unstarted()
    with contextlib.ExitStack() as rules:
        fail = lambda node: fsyncs.failing(node.data / files, call, errno.ENOSPC, times=2)
        failures = [rules.enter_context(fail(node)) for node in cluster.nodes]
        cluster.start(fsyncs.env)
        assert [len(failed()) for failed in failures] == [2, 2, 2]
    rows = filled(cluster)
    for layout in LAYOUTS:
        assert readings.read(cluster, layout=layout) == rows


#: How many partitions three nodes restore at once.
RESTORED_AT_ONCE = 6


def backed_up_and_dropped(cluster, place):
    """Returns the rows of a backup that has more partitions than are restored at once."""
    rows = sorted(grid(2, turbines=400, sensors=1))
    cluster.sql(readings.create(shards=RESTORED_AT_ONCE + 2))
    eventually(lambda: readings.copy(cluster, rows))
    cluster.settle()
    trefoil("backup", place, "--url", cluster.url)
    eventually(lambda: cluster.sql("DROP TABLE IF EXISTS readings"))
    return rows


def test_one_node_whose_disk_hangs_holds_up_no_restore(unstarted, fsyncs, tmp_path):
    cluster = unstarted().start(fsyncs.env)
    rows = backed_up_and_dropped(cluster, tmp_path / "backups")
    with fsyncs.hanging("*/node-3/*.segment"):
        trefoil("restore", tmp_path / "backups", "--url", cluster.url)
        assert eventually(lambda: readings.read(cluster)) == rows
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == rows


def test_a_restore_goes_back_to_a_stalled_node_when_another_has_no_room(unstarted, fsyncs, tmp_path):
    cluster = unstarted().start(fsyncs.env)
    rows = backed_up_and_dropped(cluster, tmp_path / "backups")
    full = fsyncs.failing("*/node-2/*/from-backup", "rename", errno.ENOSPC, skip=RESTORED_AT_ONCE)
    with ThreadPoolExecutor(1) as thread, full as failed:
        with fsyncs.hanging("*/node-3/*.segment"):
            restoring = thread.submit(trefoil, "restore", tmp_path / "backups", "--url", cluster.url)
            wait_until(failed, "it has gone on without the third node, and the second has had no room")
        restoring.result()
    assert eventually(lambda: readings.read(cluster)) == rows


def test_a_replica_whose_log_has_had_no_room_for_one_write_is_not_ready(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    eventually(lambda: readings.copy(cluster, grid(1)))
    cluster.settle()
    full = cluster.node(max(it.node for it in cluster.replicas() if not it.leader))
    reported = lambda: next(it for it in cluster.replicas() if it.node == full.number)
    problems = lambda: str(cluster.sql("SELECT * FROM system.problems"))
    with fsyncs.failing(f"{full.data}/log/*.raftlog", "write", errno.ENOSPC) as failed:
        eventually(lambda: readings.copy(cluster, grid(range(1, 2))))
        wait_until(failed, "its log has had no room")
        wait_until(lambda: reported().state == "catching_up", "it is not called ready")
        wait_until(lambda: f"node {full.number} has no room" in problems(), "the problem is named")
    wait_until(lambda: reported().state == "ready" and "no room" not in problems(), "it is ready")
    assert eventually(lambda: readings.read(cluster, layout=reported().layout)) == sorted(grid(2))


def test_a_replica_whose_log_has_had_no_room_is_not_ready_until_it_can_answer(unstarted, fsyncs):
    cluster = unstarted(log_tail="1KiB", buffer="16KiB").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    eventually(lambda: readings.copy(cluster, grid(1)))
    cluster.settle()
    full = cluster.node(3)
    reported = lambda: next(it for it in cluster.replicas() if it.node == full.number)
    seconds = 100

    def write(each):
        for second in each:
            eventually(lambda: readings.copy(cluster, grid(range(second, second + 1))))

    def is_called_catching_up():
        nonlocal seconds
        replica = reported()
        # It needs no log to copy a peer. If it has done so since the last write, it must fall behind again.
        if replica.state == "ready" and replica.rows == len(grid(seconds)):
            write(range(seconds, seconds + 100))
            seconds += 100
        return replica.state == "catching_up"

    with fsyncs.failing(f"{full.data}/log/*.raftlog", "write", errno.ENOSPC):
        write(range(1, seconds))
        wait_until(is_called_catching_up, "it is not called ready")
    wait_until(lambda: reported().state == "ready", "it is ready")
    assert eventually(lambda: readings.read(cluster, layout=reported().layout)) == sorted(grid(seconds))


@pytest.mark.parametrize("nodes", [1, 3])
def test_queries_go_on_while_no_flush_of_a_partition_ends(unstarted, fsyncs, nodes):
    cluster = unstarted(nodes, buffer="16KiB").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    saved = grid(1)
    eventually(lambda: readings.copy(cluster, saved))
    cluster.settle()

    def is_refused(start):
        """Each write is more than the buffer takes."""
        rows = grid(range(start, start + 100))
        try:
            readings.copy(cluster, rows)
        except psycopg.errors.InsufficientResources:
            return True
        saved.extend(rows)

    starts = iter(range(100, 40_000, 100))
    with fsyncs.hanging("*.segment"), ThreadPoolExecutor(4) as threads:
        # Writes that come together are all under way before a buffer is full.
        wait_until(lambda: any(list(threads.map(is_refused, [next(starts) for _ in range(4)]))), "a write is refused")
        assert cluster.value("SELECT count(*) FROM readings") == len(saved)
    wait_until(lambda: not is_refused(next(starts)), "writes are taken again")
    assert readings.read(cluster) == sorted(saved)


def test_writes_to_a_replica_that_cannot_flush_do_not_prolong_its_turn_at_large_writes(unstarted, fsyncs):
    """A node of this size has one turn."""
    cluster = unstarted(buffer="16KiB", memory="1GiB").start(fsyncs.env)
    write_stuck, write_other = one_partition(cluster, "stuck"), one_partition(cluster, "other")
    reported = lambda table: [it for it in cluster.replicas(table) if it.node == 3 and it.applied_index]
    on_third = lambda table: wait_until(lambda: reported(table), "the third node reports its replica")[0]
    with fsyncs.hanging(f"{cluster.folder_of(on_third('stuck'))}/*.segment") as hung:
        write_stuck(6000)
        wait_until(hung, "its flush hangs")
        before = max(it.applied_index or 0 for it in cluster.replicas("other"))
        write_other(6000)
        has_moved = lambda: write_stuck(1) or on_third("other").applied_index > before
        wait_until(has_moved, "the third node has applied the other table's write")
    assert eventually(lambda: cluster.value("SELECT count(*) FROM other")) == 6000


def test_a_replica_that_must_copy_a_peer_gives_up_its_turn_at_large_writes(unstarted, fsyncs):
    """A node of this size has one turn. The copy cannot be installed while the flush hangs."""
    cluster = unstarted(buffer="16KiB", memory="1GiB", log_limit="1MiB", log_tail="1KiB").start(fsyncs.env)
    write_stuck, write_other = one_partition(cluster, "stuck"), one_partition(cluster, "other")
    reported = lambda table: [it for it in cluster.replicas(table) if it.node == 3 and it.applied_index]
    on_third = lambda table: wait_until(lambda: reported(table), "the third node reports its replica")[0]
    fill_log = lambda: cluster.sql("INSERT INTO stuck VALUES (%s, 0, %s)", [readings.START, random.randbytes(1 << 17).hex()])
    with fsyncs.hanging(f"{cluster.folder_of(on_third('stuck'))}/*.segment") as hung:
        write_stuck(6000)
        wait_until(hung, "its flush hangs")
        wait_until(lambda: fill_log() or on_third("stuck").state == "copying", "the log has left it behind")
        before = max(it.applied_index or 0 for it in cluster.replicas("other"))
        write_other(6000)
        wait_until(lambda: on_third("other").applied_index > before, "the third node has applied the other table's write")


def test_replicas_that_cannot_flush_give_their_turns_to_one_that_a_query_waits_for(unstarted, fsyncs):
    """A node of this size has one turn. If each kept it for as long as it may, that would outlast our patience."""
    cluster = unstarted(nodes=1, buffer="16KiB", memory="1GiB").start(fsyncs.env)
    write_other, *write_stuck = [one_partition(cluster, f"t{number}") for number in range(6)]
    with fsyncs.hanging("*.segment"):
        for write in [*write_stuck, write_other]:
            write(6000)
        assert eventually(lambda: cluster.value("SELECT count(*) FROM t0")) == 6000


def test_a_leader_that_waits_for_the_turn_of_a_stuck_replica_holds_up_no_writes(unstarted, fsyncs):
    """A node of this size has one turn. Those that are ahead in the queue keep it for longer than our patience."""
    cluster = unstarted(buffer="16KiB", memory="1GiB").start(fsyncs.env)
    write_other, *write_stuck = [one_partition(cluster, f"t{number}") for number in range(6)]
    leader = wait_until(lambda: [it.node for it in cluster.replicas("t0") if it.leader], "it has a leader")[0]
    with fsyncs.hanging(f"{cluster.node(leader).data}/*.segment"):
        for write in write_stuck:
            write(6000)
        # A leader admits one of these beyond what it has applied.
        for _ in range(3):
            write_other(30_000)
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t0")) == 30_000


def test_a_leader_whose_flush_hangs_holds_up_no_writes(unstarted, fsyncs):
    cluster = unstarted(buffer="256KiB").start(fsyncs.env)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    rng, now = random.Random(0), cluster.value("SELECT now()")
    # Each write takes a MiB of the log, and a leader admits ten at most beyond what it has applied.
    write = lambda k: eventually(lambda: cluster.sql("INSERT INTO t VALUES (%s, %s, %s)", [now, k, rng.randbytes(1 << 19).hex()]))
    # The lead may move while the partition is new, so each node has its turn, and the first has another.
    for turn, stuck in enumerate([*cluster.nodes, cluster.node(1)]):
        with fsyncs.hanging(f"{stuck.data}/*.segment"):
            for k in range(16 * turn, 16 * (turn + 1)):
                write(k)
        cluster.settle()
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == 64


@known_issue("each batch frees more than it needs until it has been synced")
def test_a_program_that_writes_during_each_batch_does_not_get_the_logs_reserve(up, fsyncs):
    cluster = up(wal_size="16MiB")
    filler = fill_disk(give_node_3_a_small_disk(cluster, fsyncs.env))
    ballast = filler.parent / "log" / "ballast"
    reserve, filled = ballast.stat().st_size, filler.stat().st_size
    for number in range(40):
        # A call hangs on while its rule reads the same.
        with fsyncs.hanging("*.raftlog", times=number + 1) as batches:
            eventually(lambda: cluster.sql(f"CREATE SCHEMA IF NOT EXISTS s{number}"))
            wait_until(batches, "a batch is being synced")
            with contextlib.suppress(OSError), filler.open("ab") as file:
                file.write(bytes(reserve))
        # The first half is given up on purpose.
        if filler.stat().st_size - filled > reserve // 2 and ballast.stat().st_size <= reserve // 4:
            raise StillBroken("the program has most of it")
