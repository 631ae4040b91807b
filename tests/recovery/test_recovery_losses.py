"""A recovery gives up only what its operator has named, deletes no only copy, and touches no other cluster."""

import contextlib
import json
import os
import re
import shutil
import signal
import time

import psycopg
import pytest

from harness import eventually, faketime, listing, readings, trefoil, wait_until
from harness.command import spawn
from harness.steps.old_disks import lose_a_write_unnoticed
from harness.steps.old_disks import back_up as take_snapshot
from harness.steps.recovery import (
    accept_torn_transactions,
    assert_everywhere,
    assert_pin_is_refused,
    assert_refused,
    back_up,
    day,
    recover,
    restore,
    restore_all,
    start_with_rows,
    until_whole,
    voters_first,
    write,
)
from harness.steps.recovery_losses import (
    damage_manifest,
    problems,
    start_copy,
    start_with_one_partition,
    stop_and_copy,
    until_listening,
)


def make_folder(path):
    """Returns whether it could, which it cannot while a file has that name."""
    with contextlib.suppress(FileExistsError):
        path.mkdir()
    return path.is_dir()


def damage_segments(data):
    segments = listing(data, "replicas/*/*.segment")
    assert segments
    for segment in segments:
        os.truncate(segment, 20)


def until_logs_begin_after(cluster, index):
    wait_until(lambda: all(it.first_index > index for it in cluster.replicas()), "the logs have been cut short")


@pytest.mark.parametrize("absence", ["down", "removed", "its machine is used"])
def test_a_rehearsal_leaves_the_running_cluster_alone_also_where_an_original_is_absent(up, unstarted, absence):
    original, rows = start_with_rows(up, 4)
    until_whole(original)
    for node in original.nodes:
        back_up(node)
    away = original.node(4)
    if absence != "down":
        trefoil("drain", 4, "--url", original.url)
    away.kill(signal.SIGTERM)
    if absence == "removed":
        trefoil("remove", 4, "--url", original.url)
    later = write(original, day(1))

    rehearsal = unstarted(4)
    if absence == "its machine is used":
        rehearsal.node(4).port, rehearsal.node(4).peer_port = away.port, away.peer_port
    seeds = [copy.peer_port for copy in rehearsal.nodes]
    for node, copy in reversed(list(zip(original.nodes, rehearsal.nodes))):
        start_copy(copy, node.dir / "copy", seeds)
        if node.number > 1:
            assert_refused(copy, "node 1 does not answer")

    assert_everywhere(rehearsal, rows + write(rehearsal, day(2)))
    later += write(original, day(3))
    for node in original.nodes[:3]:
        assert eventually(lambda: readings.read(node)) == sorted(rows + later)
    assert original.value("SELECT max(incarnation) FROM system.nodes") == 0


@pytest.mark.parametrize("guest", [1, 3])
def test_a_rehearsal_on_a_removed_machine_that_join_lists_still_name_does_not_end_a_restart(up, unstarted, guest):
    original, rows = start_with_rows(up, 4)
    until_whole(original)
    for node in original.nodes:
        back_up(node)
    away, *live = original.nodes
    trefoil("drain", away.number, "--url", live[0].url)
    away.kill(signal.SIGTERM)
    trefoil("remove", away.number, "--url", live[0].url)
    later = write(live[0], day(1))
    eventually(lambda: live[0].sql("CREATE TABLE IF NOT EXISTS afterwards (time timestamptz, PRIMARY KEY (time))"))
    for node in live:
        wait_until(lambda: b"afterwards" in node.saved_catalog(), f"{node} has saved the removal")
    original.kill(live, signal.SIGTERM)

    rehearsal = unstarted(4)
    rehearsal.node(guest).port, rehearsal.node(guest).peer_port = away.port, away.peer_port
    for node, copy in zip(original.nodes, rehearsal.nodes):
        start_copy(copy, node.dir / "copy", [copy.peer_port for copy in rehearsal.nodes])
    assert_everywhere(rehearsal, rows)

    for node in live:
        node.start()
    for node in live:
        assert eventually(lambda: readings.read(node)) == sorted(rows + later)
        assert "without this disk" not in node.log()


def test_a_damaged_copy_in_a_rehearsal_does_not_join_the_running_cluster(cluster, unstarted):
    until_whole(cluster)
    back_up(cluster.node(3))
    (cluster.node(3).dir / "copy" / "voter").write_bytes(b"damage")
    copies = unstarted(3).nodes
    start_copy(copies[2], cluster.node(3).dir / "copy", [copy.peer_port for copy in copies])
    wait_until(lambda: re.search("to admit this node|joined as node", copies[2].log()), "it has looked for a cluster")
    assert eventually(lambda: cluster.value("SELECT count(*) FROM system.nodes")) == 3


def test_a_dropped_admin_recovers_no_node_that_is_cut_off(cluster):
    cluster.sql(readings.create())
    cluster.sql("CREATE USER eve PASSWORD 'secret' IN ROLE admin")
    rows = write(cluster, day(0))
    until_whole(cluster)
    first, second, alone = cluster.nodes
    wait_until(lambda: b"eve" in alone.saved_catalog(), "node 3 has saved the user")
    alone.kill()
    eventually(lambda: first.sql("DROP USER IF EXISTS eve"))
    rows += write(first, day(0, second=1))

    with first.paused(), second.paused():
        alone.start()
        with eventually(lambda: alone.connect(user="eve", password="secret")) as connection:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute("RECOVER WITHOUT NODE 1, 2")
    assert_everywhere(cluster, rows)


@pytest.mark.parametrize("nodes", [3, 5])
def test_a_disk_that_is_only_unmounted_is_not_given_up_unless_it_is_named(up, nodes):
    cluster, rows, (behind, lost, unmounted) = start_with_one_partition(up, nodes)
    behind.kill()
    rows += write(lost, day(0, second=1))
    cluster.kill([lost, unmounted])
    unmounted.data.rename(unmounted.dir / "volume")
    behind.start()
    unmounted.start()
    until_listening(behind)
    if nodes == 5:
        eventually(lambda: unmounted.value("SELECT trefoil_snapshot()"))

    def is_refused():
        done = recover(behind, lost, check=False)
        assert done.returncode != 0, done.stdout
        return "empty disk" in done.stderr

    wait_until(is_refused, "the empty disk is given as the reason")
    unmounted.kill()
    shutil.rmtree(unmounted.data)
    (unmounted.dir / "volume").rename(unmounted.data)
    unmounted.start()
    assert eventually(lambda: readings.read(behind)) == sorted(rows)


@pytest.mark.parametrize("also_lost", ["nothing", "the catalog's majority", "the last replica"])
def test_a_replaced_disk_that_only_the_trash_needs_is_given_up_only_by_name(up, also_lost):
    cluster, rows, holders = start_with_one_partition(up, 5, keep_free="0")
    survivor, lost, emptied = holders
    others = [node for node in cluster.nodes if node not in holders]
    cluster.sql("DROP TABLE readings")
    trefoil("status", "--wait", "--url", cluster.url)
    cluster.kill([lost, emptied])
    shutil.rmtree(emptied.data)
    emptied.start()
    # Until then the catalog itself would wait for the old disk.
    votes = f"SELECT catalog_voter FROM system.nodes WHERE node = {emptied.number}"
    wait_until(lambda: eventually(lambda: emptied.value(votes)), "the new disk has a vote")

    more = {"nothing": [], "the catalog's majority": others, "the last replica": [survivor]}
    cluster.kill(more[also_lost])
    named = [lost, *more[also_lost]]
    command = ("recover", "--lost", ",".join(str(it.number) for it in named), "--url", emptied.url)
    advice = "--lost " + ",".join(sorted(str(it.number) for it in [emptied, *named]))
    if also_lost == "the last replica":
        advice = "--lost-partitions"

    def refusal():
        done = trefoil(*command, check=False)
        assert done.returncode != 0
        return done.stderr

    wait_until(lambda: advice in refusal(), "it asks for the emptied node's name")
    recover(emptied, emptied, *named)
    eventually(lambda: emptied.sql("RESTORE TABLE readings"))
    kept = [] if also_lost == "the last replica" else sorted(rows)
    assert eventually(lambda: readings.read(emptied)) == kept


@pytest.mark.parametrize("nodes", [3, 5])
def test_a_disk_that_was_named_as_lost_is_kept_and_its_rows_can_be_read(up, unstarted, nodes):
    cluster, rows, (survivor, *lost) = start_with_one_partition(up, nodes)
    survivor.kill()
    late = write(lost[0], day(0, second=1))
    cluster.kill(lost)
    survivor.start()
    until_listening(survivor)
    recover(survivor, *lost)
    for node in lost:
        node.start()
    assert_everywhere(cluster, rows)

    [kept] = lost[0].data.glob("former-*")
    wait_until(lambda: len(problems(survivor, "kept_disk")) == 2, "both folders are named")
    status = json.loads(trefoil("status", "--json", "--url", survivor.url).stdout)
    assert any(str(kept) in warning for warning in status["warnings"])

    [rescue] = unstarted(1).nodes
    start_copy(rescue, kept, [])
    until_listening(rescue)
    recover(rescue, *(node for node in cluster.nodes if node is not lost[0]))
    assert eventually(lambda: readings.read(rescue)) == sorted(rows + late)

    shutil.rmtree(next(lost[1].data.glob("former-*")))
    wait_until(lambda: not problems(survivor, "kept_disk"), "the warnings have gone")
    assert_everywhere(cluster, rows)


def test_a_restore_waits_for_a_node_that_was_drained_when_the_others_were_copied(up):
    cluster, _ = start_with_rows(up, 4)
    *early, drained = cluster.nodes
    trefoil("drain", drained.number, "--url", cluster.url)
    for node in early:
        back_up(node)
    eventually(lambda: cluster.sql(f"UNDRAIN NODE {drained.number}"))
    back_up(drained)

    restore_all(cluster, early)
    assert_refused(early[0], f"node {drained.number} does not answer")
    restore(drained)
    drained.start()
    until_whole(cluster)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_sole_survivor_that_was_drained_opens_new_windows(up):
    cluster, _ = start_with_rows(up, 4)
    until_whole(cluster)
    *lost, survivor = cluster.nodes
    trefoil("drain", survivor.number, "--url", cluster.url)
    wait_until(lambda: not os.listdir(survivor.data / "replicas"), "it knows that it is drained")
    cluster.kill(lost)
    recover(survivor, *lost)

    rows = write(survivor, day(1))
    assert eventually(lambda: readings.read(survivor)) == sorted(rows)


def test_a_restore_carries_on_from_a_replica_that_its_own_catalog_had_just_moved_away(up):
    cluster, rows, (*_, ahead) = start_with_one_partition(up, 4, log_tail="1KiB")
    for node in cluster.nodes:
        if node is not ahead:
            back_up(node)
    # Its log alone no longer has all the rows.
    for second in range(1, 21):
        rows += write(cluster, day(0, second=second))
        eventually(lambda: cluster.sql("CHECKPOINT"))
    until_whole(cluster)
    [partition] = {replica.partition for replica in cluster.replicas()}
    back_up(ahead)
    trefoil("drain", ahead.number, "--url", cluster.url)
    wait_until(lambda: not (ahead.data / "replicas" / str(partition)).exists(), "it has removed its replica")
    # A node saves the catalog first, and then removes what that has moved away.
    shutil.copy(ahead.data / "catalog", ahead.dir / "copy")

    restore_all(cluster)
    assert eventually(lambda: readings.read(cluster)) == sorted(rows)


def test_a_partition_that_no_copy_holds_begins_empty_only_when_it_is_named(up):
    cluster, _, holders = start_with_one_partition(up, 6)
    partition = cluster.replicas()[0].partition
    for node in cluster.nodes:
        if node not in holders:
            back_up(node)
    for node in holders:
        trefoil("drain", node.number, "--url", cluster.url)
    for node in holders:
        wait_until(lambda: not os.listdir(node.data / "replicas"), f"{node} has removed its replica")
        back_up(node)

    restore_all(cluster)
    assert_refused(cluster.node(1), f"no disk has a whole replica of partitions {partition}")
    done = trefoil("recover", "--lost-partitions", partition, "--url", cluster.url)
    assert f"partition {partition} has no replica left" in done.stdout
    rows = write(cluster, day(0, second=1))
    assert eventually(lambda: readings.read(cluster)) == sorted(rows)


@pytest.mark.parametrize("flushed", [False, True])
def test_a_column_that_only_a_replica_remembers_keeps_its_place(up, flushed):
    cluster = up(nodes=4)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, PRIMARY KEY (time, k)) WITH (shards = 4)")
    cluster.sql("INSERT INTO t SELECT '2026-01-01', k FROM generate_series(1, 40) k")
    until_whole(cluster)
    *lost, survivor = voters_first(cluster)
    back_up(survivor)
    eventually(lambda: cluster.sql("ALTER TABLE t ADD COLUMN IF NOT EXISTS quality int"))
    eventually(lambda: cluster.sql("INSERT INTO t SELECT '2026-01-01', k, 777 FROM generate_series(1, 40) k"))
    cluster.settle()
    if flushed:
        # A replica learns a column's name from a query.
        for layout in {replica.layout for replica in cluster.replicas("t")}:
            eventually(lambda: survivor.sql("SELECT quality FROM t", layout=layout))
        cluster.sql("CHECKPOINT")
    cluster.kill(cluster.nodes)
    # A node saves its copy of the catalog a little after its log.
    shutil.copy(survivor.dir / "copy" / "catalog", survivor.data)
    survivor.start()
    until_listening(survivor)
    assert "only replicas remember" in recover(survivor, *lost).stdout
    accept_torn_transactions(survivor)

    # For all that a replica knows, these integers are dates.
    with pytest.raises(psycopg.errors.UndefinedColumn):
        eventually(lambda: survivor.sql("SELECT quality FROM t"))
    survivor.sql(f"ALTER TABLE t RENAME {eventually(lambda: survivor.sql('TABLE t'))[0]._fields[2]} TO quality")
    survivor.sql("ALTER TABLE t ADD COLUMN alarm int")
    survivor.sql("ALTER TABLE t ADD COLUMN note text")
    before = eventually(lambda: survivor.sql("SELECT * FROM t"))
    assert before and {tuple(row[2:]) for row in before} == {(777, None, None)}
    survivor.sql("INSERT INTO t (time, k, note) SELECT '2026-01-01', k, 'x' FROM generate_series(41, 80) k")
    assert eventually(lambda: survivor.value("SELECT count(note) FROM t")) == 40


def test_a_survivor_that_is_still_fetching_a_restored_partition_is_not_taken_for_its_holder(up, tmp_path):
    cluster = up(copy_rate="16KiB")
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (shards = 1)")
    cluster.sql("INSERT INTO t SELECT '2026-01-01', k, sqrt(k::float8) FROM generate_series(1, 9000) k")
    trefoil("backup", tmp_path / "place", "--url", cluster.url)
    cluster.sql("DROP TABLE t")
    cluster.sql("PURGE TRASH")
    trefoil("restore", tmp_path / "place", "--url", cluster.url)
    *lost, survivor = cluster.nodes
    survivor.kill()
    shutil.rmtree(survivor.data)
    survivor.start("--config", survivor.dir / "config.toml", "--copy-rate", "1KiB")
    copying = "SELECT count(*) FROM system.replicas WHERE node = 3 AND task LIKE 'copying%'"
    wait_until(lambda: cluster.value(copying), "it copies")
    cluster.kill(lost)

    assert "begins empty" in recover(survivor, *lost).stdout
    eventually(lambda: survivor.sql("INSERT INTO t VALUES ('2026-01-01', 1, 1)"))
    assert eventually(lambda: survivor.value("SELECT count(*) FROM t")) == 1


def test_a_survivor_whose_manifest_is_damaged_holds_up_no_other_partition_and_is_kept(up):
    cluster = up(nodes=5, log_tail="1KiB")
    cluster.sql(readings.create(shards=1))
    rows = {ago: write(cluster, readings.grid([-ago * 86_400])) for ago in range(8)}
    cluster.sql("CHECKPOINT")
    until_logs_begin_after(cluster, 1)
    until_whole(cluster)
    holders = {}
    for replica in sorted(cluster.replicas(), key=lambda replica: replica.partition):
        holders.setdefault(replica.partition, set()).add(cluster.node(replica.node))
    pairs = [{one, other} for one in cluster.nodes for other in cluster.nodes if one is not other]
    lost = max(pairs, key=lambda pair: sum(pair <= nodes for nodes in holders.values()))
    ago, damaged = next((ago, it) for ago, it in enumerate(holders) if lost <= holders[it])
    [survivor] = holders[damaged] - lost
    cluster.kill([survivor, *lost])
    damage_manifest(survivor.data, damaged)
    survivor.start()
    eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))

    assert f"partition {damaged} has no replica left" in recover(survivor, *lost).stdout
    del rows[ago]
    assert eventually(lambda: readings.read(survivor)) == sorted(sum(rows.values(), []))
    assert listing(survivor.data, f"former-*/replicas/{damaged}/*.segment")
    wait_until(lambda: problems(survivor, "kept_disk"), "the folder is named")


@pytest.mark.parametrize("error", ["-120", "+2d"])
def test_a_restore_with_wrong_clocks_refuses_earlier_snapshots_and_keeps_the_trash(up, error):
    # On a host whose disk is nearly full, the trash would be given up for room.
    cluster = up(keep_free="0")
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    cluster.sql("DROP TABLE readings")
    cluster.sql(readings.create("other"))
    for node in cluster.nodes:
        back_up(node)
    stamp = lambda: eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    # Beyond all that any copy knows may have been issued.
    forgotten = stamp() + 3_000_000
    pin = wait_until(lambda: (now := stamp()) > forgotten and now, "stamps advance")

    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        restore(node)
        node.start(env={"LD_PRELOAD": faketime.library(), "FAKETIME": error, "FAKETIME_DONT_FAKE_MONOTONIC": 1})
    later = stamp() + 3_000_000
    wait_until(lambda: stamp() > later, "the trash has been looked at")
    eventually(lambda: cluster.sql("RESTORE TABLE readings"))
    assert eventually(lambda: readings.read(cluster)) == sorted(rows)
    assert_pin_is_refused(cluster, pin)


def test_a_lone_node_carries_on_beside_a_rehearsal_also_after_a_restart(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    lone, *lost = original.nodes
    original.kill(lost)
    trefoil("recover", "--lost", "2,3", "--url", lone.url)
    rows += write(lone, day(1))
    back_up(lone)
    rows += write(lone, day(2))
    saved = lambda data: (data / "catalog").read_bytes()
    wait_until(lambda: saved(lone.data) != saved(lone.dir / "copy"), "it has settled in")

    copy = unstarted(1).node(1)
    copy.port, copy.peer_port = lost[0].port, lost[0].peer_port
    start_copy(copy, lone.dir / "copy", [copy.peer_port])
    write(copy, day(3))
    rows += write(lone, day(4))
    lone.kill()
    lone.start()
    assert eventually(lambda: readings.read(lone)) == sorted(rows)
    assert "can neither vote nor answer" not in lone.log()


@pytest.mark.parametrize("log", ["whole", "cut short"])
@pytest.mark.parametrize("damage", [damage_manifest, damage_segments])
def test_a_restore_keeps_the_later_writes_in_the_log_of_a_damaged_replica(up, damage, log):
    cluster, rows, _ = start_with_one_partition(up, 3, **({} if log == "whole" else {"log_tail": "256KiB"}))
    if log == "cut short":
        rows += write(cluster, readings.grid(range(10, 400)))
    cluster.sql("CHECKPOINT")
    if log == "cut short":
        until_logs_begin_after(cluster, 1)
    until_whole(cluster)
    first, second, late = cluster.nodes
    stop_and_copy(cluster, [first, second])
    second.start()
    first.start()
    until_whole(cluster)
    # The logs keep what a node that is away lacks.
    first.kill()
    rows += write(late, day(0, second=1))
    stop_and_copy(cluster, [late])
    damage(late.dir / "copy")

    restore_all(cluster)
    for node in cluster.nodes:
        assert eventually(lambda: readings.read(node)) == sorted(rows)
    # The first of these reports the damage.
    wait_until(lambda: trefoil("verify", "--url", cluster.url, check=False).returncode == 0, "it is repaired")
    assert_everywhere(cluster, rows)


@pytest.mark.parametrize("damage", [damage_manifest, damage_segments])
def test_a_restore_gives_up_the_later_writes_of_a_damaged_replica_only_when_its_partition_is_named(up, damage):
    cluster, rows, _ = start_with_one_partition(up, 3, log_tail="1KiB")
    *early, late = cluster.nodes
    for node in early:
        back_up(node)
    write(cluster, day(0, second=1))
    until_whole(cluster)
    partition, lacking = cluster.replicas()[0].partition, max(it.applied_index for it in cluster.replicas())
    write(cluster, day(0, second=2))
    until_whole(cluster)
    cluster.sql("CHECKPOINT")
    until_logs_begin_after(cluster, lacking)
    stop_and_copy(cluster, [late])
    damage(late.dir / "copy")

    restore_all(cluster)
    assert_refused(early[0], f"node {late.number} has more of {partition} than any sound replica")
    done = trefoil("recover", "--lost-partitions", partition, "--url", cluster.url)
    assert f"node {late.number} sets aside a replica of partition {partition}" in done.stdout
    assert_everywhere(cluster, rows)
    assert listing(late.data, f"former-*/replicas/{partition}/*.segment")


@pytest.mark.parametrize("damage", [damage_manifest, damage_segments])
def test_a_damaged_sole_survivor_is_rebuilt_from_its_log_if_that_is_whole(up, damage):
    cluster, rows, (survivor, *lost) = start_with_one_partition(up, 3)
    cluster.sql("CHECKPOINT")
    cluster.kill(cluster.nodes)
    damage(survivor.data)
    survivor.start()
    until_listening(survivor)
    recover(survivor, *lost)
    assert eventually(lambda: readings.read(survivor)) == sorted(rows)


@pytest.mark.parametrize("table", ["readings", "younger"])
def test_a_recovery_keeps_a_window_that_the_survivors_saved_catalog_lacks(up, table):
    cluster, _ = start_with_rows(up, 4)
    until_whole(cluster)
    *lost, survivor = voters_first(cluster)
    wait_until(lambda: b"readings" in survivor.saved_catalog(), "it has saved the first table")
    # A node saves its copy of the catalog a little after its log. This one does not get to it.
    obstacle = survivor.data / "catalog.new"
    wait_until(lambda: make_folder(obstacle), "it is not saving its catalog")
    eventually(lambda: table == "readings" or cluster.sql(readings.create(table)))
    eventually(lambda: readings.copy(cluster, day(1), table))
    until_whole(cluster)
    held = sum(it.rows for it in cluster.replicas(table) if it.node == survivor.number)
    cluster.kill(cluster.nodes)
    obstacle.rmdir()
    survivor.start()
    until_listening(survivor)
    recover(survivor, *lost)
    accept_torn_transactions(survivor)
    assert eventually(lambda: survivor.value(f"SELECT count(*) FROM {table}")) == held > 0


def test_slow_clocks_that_lead_a_restore_over_forgotten_stamps_bring_back_no_snapshot(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    for node in cluster.nodes:
        node.start()
    write(cluster, day(0, second=1))
    stamp = lambda: eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    copied = stamp()
    wait_until(lambda: stamp() > copied + 6_000_000, "stamps advance")
    pins = [stamp() for _ in range(50)]

    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        restore(node)
    # The clocks say that no time has passed since the copies were made.
    slow = faketime.env(f"-{time.time() - copied / 1e6:.0f}")
    for node in cluster.nodes:
        node.start(env=slow)
    # Snapshots' numbers leap at a recovery, so only the time shows where the stamps are.
    now = lambda: eventually(lambda: cluster.value("SELECT now()")).timestamp() * 1e6
    resumed = now()
    wait_until(lambda: now() > max(pins[-1], resumed + 1000), "the stamps have come round again")
    for pin in pins:
        assert_pin_is_refused(cluster, pin)
    for node in cluster.nodes:
        assert eventually(lambda: readings.read(node, snapshot=stamp() - 1000)) == sorted(rows)


@pytest.mark.parametrize("guest", [1, 3])
def test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone(up, unstarted, guest):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    *live, away = original.nodes
    rehearsal = unstarted(3)
    rehearsal.node(guest).port, rehearsal.node(guest).peer_port = away.port, away.peer_port
    for node, copy in zip(original.nodes, rehearsal.nodes):
        start_copy(copy, node.dir / "copy", [copy.peer_port for copy in rehearsal.nodes])
    until_whole(rehearsal)

    for node in live:
        node.start()
    later = write(live[0], day(1))
    assert_everywhere(rehearsal, rows)
    rehearsal.kill(rehearsal.nodes)
    away.start()
    assert_everywhere(original, rows + later)


def test_a_rehearsal_at_a_lost_members_address_leaves_a_stopped_lone_node_alone(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    lone, *lost = original.nodes
    original.kill(lost)
    recover(lone, *lost)
    back_up(lone)
    rows += write(lone, day(1))
    lone.kill()

    copy = unstarted(1).node(1)
    copy.port, copy.peer_port = lost[0].port, lost[0].peer_port
    start_copy(copy, lone.dir / "copy", [copy.peer_port])
    eventually(lambda: copy.value("SELECT trefoil_snapshot()"))
    lone.start()
    assert eventually(lambda: readings.read(lone)) == sorted(rows)
    assert "can neither vote nor answer" not in lone.log()


@pytest.mark.parametrize("damaged", ["catalog", "voter"])
def test_a_restore_goes_on_without_a_copy_that_cannot_be_used_only_when_it_is_named(up, damaged):
    cluster, rows, _ = start_with_one_partition(up, 3)
    *early, late = cluster.nodes
    for node in early:
        back_up(node)
    write(cluster, day(0, second=1))
    until_whole(cluster)
    stop_and_copy(cluster, [late])
    (late.dir / "copy" / damaged).write_bytes(b"damage")

    restore_all(cluster)
    assert_refused(early[0], f"node {late.number} has a damaged copy")
    recover(early[0], late)
    assert_everywhere(cluster, rows)
    assert listing(late.data, "former-*/replicas/*")


def test_every_statement_of_a_restored_cluster_has_a_snapshot_that_can_be_pinned(up):
    cluster = up(nodes=1)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, stamp bigint, PRIMARY KEY (time, k))")
    stop_and_copy(cluster, cluster.nodes)
    restore_all(cluster)
    for k in range(0, 40, 2):
        eventually(lambda: cluster.sql(f"INSERT INTO t VALUES ('2026-01-01', {k}, trefoil_snapshot())"))
        eventually(lambda: cluster.sql(f"INSERT INTO t SELECT '2026-01-01', {k + 1}, trefoil_snapshot()"))
    for k, stamp in cluster.sql("SELECT k, stamp FROM t"):
        assert eventually(lambda: cluster.value(f"SELECT count(*) FROM t WHERE k <> {k}", snapshot=stamp)) == k
    eventually(lambda: cluster.sql("DELETE FROM t WHERE time < '2026-01-02'"))
    assert cluster.value("SELECT count(*) FROM t") == 0


def test_lost_machines_that_return_give_way_to_a_real_recovery_that_had_a_copy_of_one_of_them(up, unstarted):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    copied, lost, survivor = cluster.nodes
    stop_and_copy(cluster, [copied])
    lost.kill()
    [spare] = unstarted(1).nodes
    start_copy(spare, copied.dir / "copy", [survivor.peer_port], "--replace")
    wait_until(lambda: recover(spare, lost, check=False).returncode == 0, "the copy has found the survivor")
    rows += write(survivor, day(1))

    # Together they would be a majority, and answer without the later rows.
    for node in (copied, lost):
        earlier = len(node.log())
        cluster.processes.append(spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log"))
        wait_until(lambda: "without this disk" in node.log()[earlier:], f"{node} has met the survivor")
    for node in (lost, spare, survivor):
        assert eventually(lambda: readings.read(node)) == sorted(rows)


def test_no_restore_of_a_copy_answers_the_snapshot_of_another(up):
    cluster = up(nodes=1)
    [node] = cluster.nodes
    cluster.sql(readings.create())
    stop_and_copy(cluster, cluster.nodes)
    copied, pins = time.time(), []
    for _ in range(12):
        cluster.kill(cluster.running())
        restore(node)
        # Each restore goes over the same stamps.
        node.start(env=faketime.env(f"-{time.time() - copied:.0f}"))
        pins.append(eventually(lambda: node.value("SELECT trefoil_snapshot()")))
        for earlier in pins[:-1]:
            assert_pin_is_refused(node, earlier)


@pytest.mark.parametrize("forks_the_catalog", [False, True])
def test_a_recovery_does_not_choose_between_two_sides_of_a_fork_that_are_both_left(cluster, forks_the_catalog):
    forgetful, holder, ignorant = cluster.nodes
    lose_a_write_unnoticed(cluster, forks_the_catalog)
    eventually(lambda: readings.copy(ignorant, readings.grid(range(20, 21))))
    holder.start()
    for node in (holder, ignorant):
        wait_until(lambda: "the group has forked" in node.log(), f"{node} has heard of the fork")

    forgetful.kill()
    refusal = recover(holder, forgetful, check=False)
    assert "nodes 2 and 3 may be on different sides" in refusal.stderr, refusal.stdout
    ignorant.kill()
    recover(holder, forgetful, ignorant)
    assert eventually(lambda: readings.read(holder)) == sorted(readings.grid(10))


def fork_the_catalog(cluster, one_side=lambda holder: None, other_side=lambda follower: None):
    """Leaves the holder of the table `kept` down, and the others, of which one has no vote, running without it."""
    until_whole(cluster)
    forgetful, holder, ignorant, follower = voters_first(cluster)
    create = lambda node, name: eventually(
        lambda: node.sql(f"CREATE TABLE IF NOT EXISTS {name} (time timestamptz, PRIMARY KEY (time))")
    )
    create(holder, "common")
    for node in cluster.nodes:
        wait_until(lambda: b"common" in node.saved_catalog(), f"{node} has saved the first table")
    cluster.kill([ignorant, follower])
    go_back = take_snapshot(forgetful, with_mark=True)
    for name in ("kept", "kept_too", "kept_last"):
        create(holder, name)
    one_side(holder)
    eventually(lambda: holder.sql("CHECKPOINT"))
    wait_until(lambda: b"kept_last" in holder.saved_catalog(), "the holder has saved its tables")
    cluster.kill([forgetful, holder])
    go_back()
    for node in (forgetful, ignorant, follower):
        node.start()
    other_side(follower)
    for number in range(10):
        create(follower, f"given_up_{number}")
    wait_until(lambda: b"given_up_9" in follower.saved_catalog(), "it has saved the other side's")
    return forgetful, holder, ignorant, follower


def test_a_recovery_does_not_take_a_forked_catalog_from_a_node_that_followed_the_side_that_is_given_up(up):
    cluster = up(nodes=4)
    forgetful, holder, ignorant, follower = fork_the_catalog(cluster)
    holder.start()
    wait_until(lambda: "the group has forked" in holder.log(), "the holder has heard of the fork")

    cluster.kill([forgetful, ignorant])
    refusal = recover(holder, forgetful, ignorant, check=False)
    assert "may be on different sides" in refusal.stderr, refusal.stdout
    follower.kill()
    recover(holder, forgetful, ignorant, follower)
    assert eventually(lambda: holder.value("SELECT count(*) FROM kept")) == 0


@pytest.mark.parametrize("same_ids", ["are in use", "have been purged"])
def test_a_recovery_deletes_no_rows_for_a_forked_catalog_of_which_no_voter_has_heard(up, same_ids):
    cluster = up(nodes=4)
    until_whole(cluster)
    # So the partition is placed on the voters, two of which are up.
    trefoil("drain", voters_first(cluster)[-1].number, "--url", cluster.url)
    insert = lambda holder: eventually(lambda: holder.sql("INSERT INTO kept VALUES ('2020-01-01')"))

    def use_up_ids(follower):
        if same_ids == "have been purged":
            for number in range(1, 7):
                eventually(lambda: follower.sql(f"INSERT INTO common VALUES ('202{number}-01-01')"))
            eventually(lambda: follower.sql("DROP TABLE IF EXISTS common"))
            eventually(lambda: follower.sql("PURGE TRASH"))

    forgetful, holder, ignorant, follower = fork_the_catalog(cluster, insert, use_up_ids)
    cluster.kill([forgetful, ignorant])
    holder.start()
    until_listening(holder)

    outcome = recover(holder, forgetful, ignorant, check=False)
    assert "may be on different sides" in outcome.stderr, outcome.stdout
    follower.kill()
    recover(holder, forgetful, ignorant, follower)
    assert eventually(lambda: holder.value("SELECT count(*) FROM kept")) == 1


def test_a_recovery_keeps_a_replaced_replica_that_is_the_only_holder_of_lost_writes(up):
    cluster = up(grace="2s", log_tail="1KiB")
    forgetful, holder, ignorant = cluster.nodes
    lose_a_write_unnoticed(cluster, forks_the_catalog=False)
    [folder] = (holder.data / "replicas").iterdir()
    added = cluster.add_node()
    eventually(lambda: ignorant.value("SELECT trefoil_snapshot()"))
    trefoil("drain", holder.number, "--url", ignorant.url)
    for second in range(20, 40):
        write(ignorant, readings.grid([second]))
    eventually(lambda: ignorant.sql("CHECKPOINT"))
    until_logs_begin_after(cluster, 20)
    holder.start()
    wait_until(lambda: problems(ignorant, "lost_writes"), "its node keeps the replica")

    cluster.kill([forgetful, added])
    recover(ignorant, forgetful, added)
    eventually(lambda: holder.value("SELECT trefoil_snapshot()"))
    assert listing(holder.data, f"former-*/replicas/{folder.name}")


def test_every_node_has_saved_a_new_column_before_rows_can_have_it(up):
    cluster = up(nodes=6)
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY) WITH (shards = 12)")
    cluster.sql("INSERT INTO t SELECT generate_series(1, 100)")
    until_whole(cluster)
    *lost, survivor = voters_first(cluster)
    with lost[0].connect() as connection:
        connection.execute("COMMENT ON TABLE t IS 'just saved'")
        wait_until(lambda: b"just saved" in survivor.saved_catalog(), "it pauses before the next save")
        connection.execute("ALTER TABLE t ADD COLUMN serviced date")
        connection.execute("INSERT INTO t VALUES " + ", ".join(f"({-k}, '2026-03-04')" for k in range(100)))
        cluster.kill([survivor, *lost])
    survivor.start()
    until_listening(survivor)
    recover(survivor, *lost)
    accept_torn_transactions(survivor)
    assert eventually(lambda: survivor.value("SELECT count(*) FROM t WHERE serviced <> date '2026-03-04'")) == 0


@pytest.mark.parametrize("name", ["disk", "catalog"])
def test_a_disk_with_a_damaged_small_file_can_be_read_as_a_clone(up, unstarted, name):
    cluster, rows, (kept, *others) = start_with_one_partition(up, 3)
    cluster.settle()
    cluster.kill(cluster.nodes)
    with (kept.data / name).open("r+b") as file:
        file.write(b"oops")
    [rescue] = unstarted(1).nodes
    start_copy(rescue, kept.data, [])
    until_listening(rescue)
    recover(rescue, *others)
    assert eventually(lambda: readings.read(rescue)) == sorted(rows)
