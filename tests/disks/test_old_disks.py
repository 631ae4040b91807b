"""A disk comes back empty, or as it was some time ago. Its node catches up before it counts."""

import itertools
import re
import shutil
import time
from contextlib import ExitStack, closing, contextmanager

import psycopg
import pytest

from harness import eventually, faketime, listing, readings, trefoil, wait_until
from harness.cluster import Node
from harness.readings import grid
from harness.steps.old_disks import (
    assert_all_there,
    assert_refuses,
    back_up,
    lose_a_write_unnoticed,
    lose_one_and_reboot_the_rest,
    lose_writes_to_two_bad_disks,
    problems,
    reboot,
    restart_without_a_join_list,
    snapshot_volume,
    wipe,
    write_in_turn,
)


def wait_until_retired(node):
    wait_until(lambda: "can neither vote nor answer" in node.log(), f"{node} has given up its disk")


def keep_only_its_id(node):
    """The disk as it was while the node first joined: the catalog knows it, and it remembers nothing."""

    def damage():
        disk_id = (node.data / "disk").read_bytes()
        shutil.rmtree(node.data)
        node.data.mkdir()
        (node.data / "disk").write_bytes(disk_id)

    return damage


@pytest.mark.parametrize("rebooted", [False, True], ids=["restarted", "rebooted"])
@pytest.mark.parametrize("mishap", [wipe, back_up], ids=["empty", "old"])
def test_while_the_only_other_holder_of_a_write_is_down_the_cluster_waits(cluster, mishap, rebooted):
    forgetful, holder, ignorant = cluster.nodes
    cluster.sql(readings.create())
    readings.copy(cluster, grid(range(0, 5)))
    cluster.settle()
    damage = mishap(forgetful)

    ignorant.kill()
    eventually(lambda: readings.copy(holder, grid(range(5, 10))))
    cluster.kill([forgetful, holder])
    damage()
    if rebooted:
        forgetful.forget_mark()
    forgetful.start()
    ignorant.start()

    # These two are a majority, and neither has the second write.
    for _ in range(2):
        with pytest.raises(psycopg.errors.CannotConnectNow):
            ignorant.sql("SELECT count(*) FROM readings")
    assert "waiting" in forgetful.log() or any(r.state == "in_doubt" for r in ignorant.sql("SELECT state FROM system.replicas"))

    holder.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(10))
    assert_all_there(cluster, grid(10))


def test_after_a_power_cut_the_whole_cluster_comes_back_by_itself(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.forget_mark()
        node.start()
    assert_all_there(cluster, grid(10))
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0
    assert "unproven_disks" not in [problem.kind for problem in problems(cluster)]


def test_a_power_cut_that_empties_one_disk_needs_no_operator(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    cluster.kill(cluster.nodes)
    wipe(cluster.node(2))()
    for node in cluster.nodes:
        node.forget_mark()
        node.start()
    assert_all_there(cluster, grid(10))
    assert "unproven_disks" in [problem.kind for problem in problems(cluster)]


def test_a_power_cut_that_empties_one_disk_and_puts_back_a_copy_of_another_waits_for_an_operator(cluster):
    emptied, old, survivor = lose_writes_to_two_bad_disks(cluster, back_up)
    for _ in range(2):
        says_what_to_do = lambda: any(f"recover --lost {emptied.number}" in it.message for it in problems(survivor))
        wait_until(says_what_to_do, "it names the command")
        assert_refuses(survivor)
        old.kill()
        old.start()
    eventually(lambda: old.connect().close())
    trefoil("recover", "--lost", emptied.number, "--url", survivor.url)
    assert_all_there(cluster, grid(5))


def test_a_disk_that_was_moved_earlier_needs_no_operator_when_a_power_cut_empties_another(cluster):
    moved, emptied, _ = cluster.nodes
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    wait_until((moved.data / "inode").exists, "it knows its files")
    moved.kill()
    original = moved.data.rename(moved.dir / "original")
    shutil.copytree(original, moved.data)
    reboot([moved])
    wait_until(lambda: (moved.data / "inode").read_bytes() != (original / "inode").read_bytes(), "the copy is its own")
    cluster.kill(cluster.nodes)
    wipe(emptied)()
    reboot(cluster.nodes)
    assert_all_there(cluster, grid(10))


def test_an_emptied_node_with_no_live_seed_finds_its_cluster_and_founds_no_rival(up):
    cluster = up(nodes=1)
    founder = cluster.node(1)
    cluster.add_node()
    cluster.add_node()
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 3, "all vote")
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    founder.kill()
    eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    wipe(founder)()
    founder.configure(join=None)
    founder.start()
    assert eventually(lambda: readings.read(founder)) == sorted(grid(10))
    assert_all_there(cluster, grid(10))


@pytest.mark.parametrize("advertise", ["127.0.0.1", "localhost"])
def test_an_emptied_founder_waits_for_its_peers_even_if_none_of_them_calls(up, advertise):
    cluster, _ = grow_from_one_node(up)
    cluster.node(1).configure(advertise=advertise, cluster=None)
    earlier = len(cluster.node(1).log())
    with alone_without_a_join_list(cluster, wipe(cluster.node(1))) as founder:
        decided = lambda: re.search("founding a new|waiting for a cluster", founder.log()[earlier:])
        assert wait_until(decided, "it has decided")[0] == "waiting for a cluster"
    eventually(lambda: founder.value("SELECT trefoil_snapshot()"))
    assert_all_there(cluster, grid(10))


@pytest.mark.parametrize("knows_of_others_by", ["their calls", "its note", "its join list"])
def test_a_founder_on_a_disk_from_when_it_was_alone_does_not_carry_on_alone(up, knows_of_others_by):
    cluster = up(nodes=1)
    founder = cluster.node(1)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    restore = back_up(founder)
    others = [cluster.add_node(), cluster.add_node()]
    trefoil("status", "--wait", "--url", founder.url)
    wait_until(lambda: len(cluster.replicas()) == 3 * len({r.partition for r in cluster.replicas()}), "all have grown")
    write_in_turn(cluster, range(5, 10))

    if knows_of_others_by == "its note":
        restart_without_a_join_list(founder)
    founder.kill()
    restore()
    founder.forget_mark()
    seeds = [founder, *others] if knows_of_others_by == "its join list" else [founder]
    start = lambda: founder.start(
        "--config", founder.dir / "config.toml", "--join", ",".join(f"127.0.0.1:{node.peer_port}" for node in seeds)
    )
    if knows_of_others_by == "their calls":
        start()
    else:
        with others[0].paused(), others[1].paused():
            start()
            awaited = f"waiting to hear from 127.0.0.1:({others[0].peer_port}|{others[1].peer_port})"
            wait_until(lambda: any(re.search(awaited, it.message) for it in problems(founder)), "it says whom it waits for", 30)
            assert_refuses(founder)
    wait_until(lambda: "has gone back in time" in founder.log(), "it has been found out", 30)
    assert eventually(lambda: readings.read(others[0])) == sorted(grid(10))
    wait_until(lambda: "joined as node 1" in founder.log(), "it has started afresh")


def grow_from_one_node(up):
    """Returns the cluster, and what puts the founder's early disk back."""
    cluster = up(nodes=1)
    founder = cluster.node(1)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    restore = back_up(founder)
    cluster.add_node()
    cluster.add_node()
    trefoil("status", "--wait", "--url", founder.url)
    wait_until(lambda: len(cluster.replicas()) == 3 * len({r.partition for r in cluster.replicas()}), "all have grown")
    write_in_turn(cluster, range(5, 10))
    return cluster, restore


@contextmanager
def alone_without_a_join_list(cluster, damage):
    founder, *others = cluster.nodes
    founder.kill()
    with others[0].paused(), others[1].paused():
        damage()
        founder.configure(join=None)
        reboot([founder])
        yield founder


@pytest.mark.parametrize("number", [("--id", 1), ()], ids=["numbered", "unnumbered"])
def test_a_new_cluster_stays_when_its_caller_has_only_missed_that_its_peer_has_moved(cluster, number):
    moved, other, late = cluster.nodes
    cluster.kill([moved, late])
    former_port, moved.port = moved.port, late.port + 4
    moved.start("--config", moved.dir / "config.toml", "--base-port", moved.port)
    members = lambda: eventually(lambda: other.sql("SELECT node, incarnation FROM system.nodes ORDER BY node"))
    wait_until(lambda: f":{moved.port}" in str(other.sql("SELECT * FROM system.nodes")), "the catalog has its new address")

    new = Node(cluster, 5)
    new.port = former_port
    files = ("--data-dir", new.data, "--pid-file", new.dir / "pid", "--log-file", new.dir / "log")
    new.init()
    process = new.start("--base-port", new.port, "--threads", 2, *files, *number)
    try:
        eventually(lambda: new.value("SELECT trefoil_snapshot()"))
        with moved.paused(), other.paused():
            late.start()
            called = "SELECT 1 FROM system.audit WHERE outcome LIKE '%another cluster%'"
            wait_until(lambda: new.sql(called), "it has been called")
        eventually(lambda: new.value("SELECT trefoil_snapshot()"))
        assert process.poll() is None and new.value("SELECT count(*) FROM system.nodes") == 1
        assert members() == [(1, 0), (2, 0), (3, 0)]
    finally:
        process.kill()
        process.wait()
        new.forget_mark()


def test_what_a_founder_has_saved_alone_on_an_early_disk_is_kept_when_it_is_found_out(up):
    cluster, restore = grow_from_one_node(up)
    with alone_without_a_join_list(cluster, restore) as founder:
        eventually(lambda: readings.copy(founder, grid(range(20, 21))))
    wait_until(lambda: "joined as node 1" in founder.log(), "it has started afresh")
    assert_all_there(cluster, grid(10))
    wait_until(lambda: "kept_disk" in [it.kind for it in problems(founder)], "it names the disk that it keeps", 30)
    assert listing(founder.data, "former-*/replicas/*")


def test_a_lone_node_comes_back_from_a_reboot_by_itself(up):
    cluster = up(nodes=1)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.kill(cluster.nodes)
    reboot(cluster.nodes)
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    assert readings.read(cluster) == sorted(grid(10))


def test_a_disk_that_goes_back_with_its_mark_is_found_out_by_the_node_that_missed_the_last_write(cluster):
    forgetful, holder, ignorant = cluster.nodes
    cluster.sql(readings.create())
    restore = back_up(forgetful, with_mark=True)
    write_in_turn(cluster, range(5))
    ignorant.kill()
    eventually(lambda: readings.copy(holder, grid(range(5, 10))))
    cluster.kill([forgetful, holder])
    restore()
    forgetful.start()
    ignorant.start()
    assert_refuses(ignorant)
    wait_until_retired(forgetful)

    holder.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(10))
    assert_all_there(cluster, grid(10))


@pytest.mark.parametrize("mishap", [wipe, back_up], ids=["empty", "old"])
def test_two_bad_disks_in_one_power_cut_wait_for_an_operator_who_ends_the_earlier_snapshots(cluster, mishap):
    *forgetful, survivor = cluster.nodes
    cluster.sql(readings.create())
    damages = [mishap(forgetful[0]), back_up(forgetful[1])]
    write_in_turn(cluster, range(5))
    survivor.kill()
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    pin = cluster.value("SELECT trefoil_snapshot()")
    cluster.kill(forgetful)
    for damage in damages:
        damage()
    reboot(cluster.nodes)
    assert_refuses(survivor)
    wait_until_retired(forgetful[1])
    assert "no_majority" in [problem.kind for problem in problems(survivor)]

    cluster.kill(forgetful)
    trefoil("recover", "--lost", "1,2", "--url", survivor.url)
    assert eventually(lambda: readings.read(survivor)) == sorted(grid(5))
    with pytest.raises(psycopg.errors.SnapshotTooOld):
        readings.read(survivor, snapshot=str(pin))


@pytest.mark.parametrize("mishap", [wipe, back_up], ids=["empty", "old"])
def test_a_snapshot_from_a_time_that_two_bad_disks_have_forgotten_is_refused(cluster, mishap):
    *forgetful, survivor = cluster.nodes
    stamp = lambda: eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    remembered = stamp()
    survivor.kill()
    damages = [mishap(forgetful[0]), snapshot_volume(forgetful[1])]
    copied = stamp()
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    forgotten = wait_until(lambda: (now := stamp()) > copied + 4_000_000 and now, "no copy's ceiling is this high")
    cluster.kill(forgetful)
    for damage in damages:
        damage()
    reboot(cluster.nodes)
    for pin in (remembered, forgotten):
        with pytest.raises(psycopg.errors.SnapshotTooOld):
            eventually(lambda: readings.read(survivor, snapshot=str(pin)))
    assert eventually(lambda: readings.read(survivor)) == sorted(grid(5))


def test_a_disk_that_was_replaced_while_it_joined_comes_back_by_itself(cluster):
    node = cluster.node(3)
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    disk_id = (node.data / "disk").read_bytes()
    for is_first_disk in (False, True):
        node.kill()
        wipe(node)()
        if is_first_disk:
            node.data.mkdir()
            (node.data / "disk").write_bytes(disk_id)
        node.start()
        assert eventually(lambda: readings.read(node)) == sorted(grid(5))
        assert_all_there(cluster, grid(5))
    assert "another has replaced it" in node.log()


def test_two_old_disks_that_share_a_group_only_with_an_absent_node_are_found_out_by_the_catalogs_voters(up):
    cluster = up(nodes=5, threads=2, keep_free=0)
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 5, "all vote")
    # A partition's replicas are a third of the ring apart, so of three more nodes the first and the last can share one.
    arguments = {cluster.add_node(): cluster.processes[-1].args[2:] for _ in range(3)}
    forgetful = list(arguments)[::2]
    tables = (f"t{number}" for number in itertools.count())

    def make_a_table():
        cluster.sql(readings.create(table := next(tables), shards=1))
        eventually(lambda: readings.copy(cluster, grid(5), table))
        holders = {cluster.node(it.node) for it in cluster.replicas(table)}
        return holders > set(forgetful) and (table, holders)

    table, holders = wait_until(make_a_table, "a partition is on two nodes that have no vote")
    for earlier in range(int(table[1:])):
        cluster.sql(f"DROP TABLE t{earlier}")
        cluster.sql(f"PURGE TRASH OF t{earlier}")
    wait_until(lambda: all(len(list((it.data / "replicas").iterdir())) == 1 for it in forgetful), "they have no other")
    [ignorant] = holders - set(forgetful)
    ignorant.kill()
    restores = [back_up(node) for node in forgetful]
    stamp = lambda: eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    eventually(lambda: readings.copy(cluster, grid(range(5, 10)), table))
    written = stamp()
    wait_until(lambda: stamp() > written + 6_000_000, "each has had time to call every voter")
    cluster.kill(forgetful)
    for restore in restores:
        restore()
    for node in holders:
        node.forget_mark()
        node.start(*arguments.get(node, ()))
    for node in forgetful:
        wait_until_retired(node)
    with pytest.raises(psycopg.errors.CannotConnectNow):
        ignorant.sql(f"SELECT count(*) FROM {table}")


def test_the_only_holder_of_lost_writes_keeps_them_and_nothing_is_served_until_an_operator_chooses(cluster):
    forgetful, holder, ignorant = cluster.nodes
    lose_a_write_unnoticed(cluster)
    eventually(lambda: readings.copy(ignorant, grid(range(20, 21))))
    holder.start()
    for node in (holder, ignorant):
        is_told = lambda: any(it.kind == "forked" and "recover --lost" in it.message for it in problems(node))
        wait_until(is_told, f"{node} names the fork", 30)
        wait_until(lambda: "the group has forked" in node.log(), f"{node} has stopped the group")
        assert_refuses(node)

    cluster.kill([forgetful, ignorant])
    trefoil("recover", "--lost", "1,3", "--url", holder.url)
    assert eventually(lambda: readings.read(holder)) == sorted(grid(10))


def test_the_only_holder_of_lost_writes_keeps_them_although_it_has_been_replaced(up):
    cluster = up(grace="2s")
    _, holder, ignorant = cluster.nodes
    lose_a_write_unnoticed(cluster, forks_the_catalog=False)
    [folder] = (holder.data / "replicas").iterdir()
    cluster.add_node()
    eventually(lambda: ignorant.value("SELECT trefoil_snapshot()"))
    trefoil("drain", 2, "--url", ignorant.url)

    holder.start()
    kinds = lambda: {it.kind for it in problems(ignorant)}
    wait_until(lambda: not folder.exists() or kinds() & {"lost_writes", "forked"}, "its node has decided")
    assert folder.exists()
    shutil.rmtree(folder)
    wait_until(lambda: "lost_writes" not in kinds(), "the problem has gone")


def test_a_power_cut_that_takes_a_disk_back_to_before_it_had_its_replicas_needs_no_operator(up):
    cluster = up(nodes=4)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    trefoil("drain", 4, "--url", cluster.url)
    restore = back_up(cluster.node(4))
    cluster.sql("UNDRAIN NODE 4")
    trefoil("drain", 3, "--url", cluster.url)
    write_in_turn(cluster, range(5, 10))
    cluster.kill(cluster.nodes)
    restore()
    reboot(cluster.nodes)
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(10))


def test_a_replacement_at_a_new_address_ends_the_wait_for_a_lost_node(cluster):
    lose_one_and_reboot_the_rest(cluster)
    assert_refuses(cluster.node(1))
    replacement = cluster.node(3)
    replacement.start("--config", replacement.dir / "config.toml", "--base-port", replacement.port + 4)
    assert eventually(lambda: readings.read(cluster.node(1))) == sorted(grid(5))


def test_the_survivors_of_a_lost_node_refuse_until_the_command_that_they_name_and_then_have_every_row(cluster):
    lose_one_and_reboot_the_rest(cluster)
    survivor = cluster.node(1)
    wait_until(lambda: any("recover --lost" in it.message for it in problems(survivor)), "it names the command")
    assert_refuses(survivor)
    trefoil("recover", "--lost", "3", "--url", survivor.url)
    assert eventually(lambda: readings.read(survivor)) == sorted(grid(5))


def test_a_node_that_is_back_within_its_grace_makes_a_majority_and_what_it_saves_then_is_waited_for(cluster):
    """The first half is why the survivors of a lost node cannot write it off at once, and the second why they then wait."""
    forgetful, ignorant, overdue = cluster.nodes
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    overdue.kill()
    stamp = lambda: eventually(lambda: forgetful.value("SELECT trefoil_snapshot()"))
    gone = stamp()
    wait_until(lambda: stamp() > gone + 6_000_000, "it has been away for a while")
    ignorant.kill()
    restore = back_up(forgetful)
    overdue.start()
    eventually(lambda: readings.copy(overdue, grid(range(5, 10))))

    cluster.kill([forgetful, overdue])
    restore()
    reboot([forgetful, ignorant])
    wait_until(lambda: any("recover --lost" in it.message for it in problems(ignorant)), "it names the command")
    assert_refuses(ignorant)
    overdue.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(10))


def test_when_every_disk_is_emptied_only_init_founds_a_new_cluster(cluster):
    cluster.sql(readings.create())
    cluster.stop()
    for node in cluster.nodes:
        wipe(node)()
    assert "trefoil init" in trefoil("up", "--dir", cluster.dir, check=False).stderr
    cluster.node(1).init()
    cluster.start().sql(readings.create())


@pytest.mark.parametrize("rebooted", [False, True], ids=["restarted", "rebooted"])
def test_a_known_disk_that_has_lost_its_log_is_not_taken_for_a_new_one(up, rebooted):
    # Five nodes, so that the catalog can admit it while the partition's other holder is down.
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, grid(range(0, 5)))
    cluster.settle()
    forgetful, holder, ignorant = (cluster.node(replica.node) for replica in cluster.replicas())

    ignorant.kill()
    eventually(lambda: readings.copy(holder, grid(range(5, 10))))
    cluster.kill([forgetful, holder])
    keep_only_its_id(forgetful)()
    if rebooted:
        forgetful.forget_mark()
    ignorant.start()
    forgetful.start()
    wait_until(lambda: (forgetful.data / "identity").exists(), "it has been admitted")
    for _ in range(2):
        with pytest.raises(psycopg.errors.CannotConnectNow):
            ignorant.sql("SELECT count(*) FROM readings")

    holder.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(10))


def restart_with_a_damaged_log(victim):
    victim.kill()
    log = max((victim.data / "log").iterdir(), key=lambda file: file.stat().st_size * file.name.endswith("raftlog"))
    with log.open("r+b") as file:
        file.seek(100)
        file.write(b"damage")
    victim.start()


def test_a_node_whose_log_is_damaged_starts_afresh(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    victim = cluster.node(2)
    restart_with_a_damaged_log(victim)
    wait_until(lambda: cluster.value("SELECT incarnation FROM system.nodes WHERE node = 2") == 1, "it has a new name")
    assert_all_there(cluster, grid(10))
    wait_until(lambda: not list(victim.data.glob("former-*")), "its old files are gone")


def test_an_old_replica_makes_room_as_soon_as_it_is_replaced(up):
    cluster = up(copy_rate="16KiB", log_tail="1KiB")
    for table, rows in [("small", grid(1)), ("large", grid(1, turbines=400, sensors=400))]:
        cluster.sql(readings.create(table, shards=1))
        readings.copy(cluster, rows, table)
    cluster.sql("CHECKPOINT")
    victim = cluster.node(2)
    large = cluster.value("SELECT min(partition) FROM system.replicas WHERE table_name = 'large'")
    restart_with_a_damaged_log(victim)

    def only_the_large_is_kept():
        return [old.name for old in listing(victim.data, "former-*/replicas/*")] == [str(large)]

    wait_until(only_the_large_is_kept, "the small one has gone, while the large is still being copied")


def test_a_folder_with_the_files_of_another_partition_is_rebuilt_and_never_served(cluster):
    cluster.sql(readings.create(shards=2))
    readings.copy(cluster, grid(10))
    cluster.sql("CHECKPOINT")
    victim, witness, absent = cluster.nodes
    one, other = (replica for replica in cluster.replicas() if replica.node == victim.number)
    cluster.kill([victim, absent])
    shutil.rmtree(cluster.folder_of(one))
    shutil.copytree(cluster.folder_of(other), cluster.folder_of(one))
    victim.start()
    assert eventually(lambda: readings.read(witness, layout=one.layout)) == sorted(grid(10))
    assert "belongs to another partition" in victim.log()


def test_a_cluster_restored_from_copies_waits_until_an_operator_trusts_them(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.settle()
    restores = [back_up(node) for node in cluster.nodes]
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    cluster.settle()
    cluster.kill(cluster.nodes)
    for node, restore in zip(cluster.nodes, restores):
        restore()
        node.start()
    for node in cluster.nodes:
        wait_until(lambda: "can neither vote nor answer" in node.log(), f"{node} says why it waits")

    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        trefoil("recover", "--trust-disk", node.dir / "config.toml", "--replace")
    for node in cluster.nodes:
        node.start()
    assert_all_there(cluster, grid(5))


def test_an_idle_cursor_does_not_keep_an_emptied_node_from_being_rebuilt(cluster):
    reader, other, emptied = cluster.nodes
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (shards = 6)")
    cluster.sql("""INSERT INTO t SELECT timestamptz '2026-01-01' + i / 100 * interval '1 second', i % 100, random()
        FROM generate_series(1, 3000000) AS i""")
    trefoil("status", "--wait", "--url", other.url)
    with ExitStack() as connections:
        for layout in "by_time", "by_k":
            connection = connections.enter_context(closing(reader.connect()))
            connection.execute(f"SET trefoil.layout = '{layout}'")
            connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH 10 FROM c")
        # Nothing shows when the scans have filled their buffers, and are no longer read.
        time.sleep(3)
        emptied.kill()
        wipe(emptied)()
        emptied.start()
        wait_until(lambda: eventually(lambda: other.value("SELECT max(incarnation) FROM system.nodes")), "it has joined")
        wait_until(lambda: "redundancy" not in [it.kind for it in problems(other)], "it is rebuilt")
