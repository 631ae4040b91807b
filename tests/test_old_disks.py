"""A disk comes back empty, or as it was some time ago. Its node catches up before it counts."""

import re
import shutil

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, grid


def back_up(node):
    """Copies a node's disk, and returns what puts that copy back while the node is stopped."""
    copy = node.dir / "backup"
    with node.paused():
        shutil.copytree(node.data, copy)

    def restore():
        shutil.rmtree(node.data)
        shutil.copytree(copy, node.data)

    return restore


def wipe(node):
    return lambda: shutil.rmtree(node.data)


def keep_only_its_id(node):
    """The disk as it was while the node first joined: the catalog knows it, and it remembers nothing."""

    def damage():
        disk_id = (node.data / "disk").read_bytes()
        shutil.rmtree(node.data)
        node.data.mkdir()
        (node.data / "disk").write_bytes(disk_id)

    return damage


def assert_all_there(cluster, rows):
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 3, "all vote")
    cluster.settle()
    for node, layout in zip(cluster.nodes, LAYOUTS):
        assert eventually(lambda: readings.read(node, layout=layout)) == sorted(rows)
    cluster.verify()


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


def test_a_power_cut_that_empties_one_disk_needs_no_operator(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))
    cluster.kill(cluster.nodes)
    wipe(cluster.node(2))()
    for node in cluster.nodes:
        node.forget_mark()
        node.start()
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
    founder.start()
    assert eventually(lambda: readings.read(founder)) == sorted(grid(10))
    assert_all_there(cluster, grid(10))


@pytest.mark.parametrize("made_by", ["up", "hand"])
def test_an_emptied_founder_waits_for_its_peers_even_if_none_of_them_calls(up, made_by):
    cluster = up(nodes=1)
    founder = cluster.node(1)
    if made_by == "hand":
        founder.kill()
        config = founder.dir / "config.toml"
        config.write_text(re.sub("peers_file.*", "", config.read_text()) + 'mark_dir = "marks"')
        founder.start()
    others = [cluster.add_node(), cluster.add_node()]
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 3, "all vote")
    cluster.sql(readings.create())
    readings.copy(cluster, grid(10))

    founder.kill()
    with others[0].paused(), others[1].paused():
        wipe(founder)()
        if made_by == "up":
            founder.forget_mark()
        earlier = len(founder.log())
        founder.start()
        decided = lambda: re.search("founding a new|waiting for a cluster", founder.log()[earlier:])
        assert wait_until(decided, "it has decided")[0] == "waiting for a cluster"
    assert_all_there(cluster, grid(10))


def test_when_every_disk_is_emptied_a_new_cluster_is_founded(cluster):
    cluster.sql(readings.create())
    cluster.stop()
    for node in cluster.nodes:
        wipe(node)()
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
        return [old.name for old in victim.data.glob("former-*/replicas/*")] == [str(large)]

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
        trefoil("recover", "--trust-disk", node.dir / "config.toml")
    for node in cluster.nodes:
        node.start()
    assert_all_there(cluster, grid(5))
