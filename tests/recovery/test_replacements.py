"""Of a cluster and one that has replaced it, only the second serves once they have met."""

import shutil

import psycopg
import pytest

from harness import eventually, listing, readings, releases, trefoil, wait_until
from harness.command import spawn
from harness.steps.clones import stopped_with_copies
from harness.steps.old_disks import back_up as take_snapshot
from harness.steps.old_disks import reboot
from harness.steps.recovery import (
    assert_everywhere,
    assert_refused,
    back_up,
    day,
    recover,
    restore,
    start_with_rows,
    trust,
    until_whole,
    write,
)
from harness.steps.recovery_losses import start_copy, until_listening
from harness.steps.replacements import start_old_machines_out_of_reach

GIVES_WAY = "can neither vote nor answer (the cluster has been recovered without this disk"


def start_old_machine(cluster, node):
    """One whose number is taken exits, so this does not wait for its ports."""
    config = node.dir / "config.toml"
    cluster.processes.append(spawn("node", "--config", config, output=node.dir / "log"))


def until_given_way(nodes):
    wait_until(lambda: all(GIVES_WAY in node.log() for node in nodes), f"{nodes} have given way")


def test_a_majority_that_was_only_paused_gives_way_and_keeps_its_disks(up):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    survivor, *named = cluster.nodes
    with named[0].paused(), named[1].paused():
        recover(survivor, *named)
        rows += write(survivor, day(1))
    until_given_way(named)
    assert_everywhere(cluster, rows + write(named[0], day(2)))
    assert all(listing(node.data, "former-*/replicas/*") for node in named)


def test_a_running_cluster_is_stopped_by_a_replacement_whose_addresses_it_does_not_know(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    restored = unstarted(3)
    for node in original.nodes:
        back_up(node)
    for node, copy in zip(original.nodes, restored.nodes, strict=True):
        start_copy(copy, node.dir / "copy", [it.peer_port for it in restored.nodes], "--replace")
    rows += write(restored, day(1))
    until_given_way(original.nodes)
    assert_everywhere(restored, rows)
    assert restored.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_node_that_has_met_the_replacement_remembers_it_and_tells_the_others(up, unstarted):
    original, rows = stopped_with_copies(up)
    first, second, third = original.nodes
    restored = unstarted(3)
    for node, copy in zip(original.nodes, restored.nodes, strict=True):
        start_copy(copy, node.dir / "copy", [it.peer_port for it in restored.nodes], "--replace")
    until_whole(restored)
    # Without a majority it can admit nobody.
    restored.kill(restored.nodes[1:])

    start_old_machine(original, first)
    until_given_way([first])
    restored.node(1).kill()
    first.kill()
    for node in original.nodes:
        start_old_machine(original, node)
    until_given_way([second, third])
    assert "joined as node 1" not in first.log()

    # The operator overrules the replacement, which then gives way in its turn.
    original.kill(original.nodes)
    for node in original.nodes:
        trust(node)
        node.start()
    rows += write(first, day(1))
    until_whole(original)
    returning = restored.node(1)
    restored.processes.append(spawn(*restored.processes[0].args[1:], output=returning.dir / "log"))
    until_given_way([returning])
    assert_everywhere(original, rows)


def test_lost_machines_that_return_after_a_restore_of_one_node_in_its_place_start_afresh(up):
    cluster, rows = stopped_with_copies(up)
    *lost, restored = cluster.nodes
    restore(restored)
    restored.start()
    until_listening(restored)
    recover(restored, *lost)
    rows += write(restored, day(1))

    for node in lost:
        node.start()
    until_given_way(lost)
    assert_everywhere(cluster, rows)


def test_an_emptied_node_joins_its_restored_cluster_although_another_is_first_on_its_list(up):
    other = up(2)
    cluster, rows = stopped_with_copies(up)
    restored, emptied, away = cluster.nodes
    restore(restored)
    restored.start()
    until_listening(restored)
    recover(restored, emptied, away)

    shutil.rmtree(emptied.data)
    emptied.configure(join=[f"127.0.0.1:{it.peer_port}" for it in (other.node(1), restored)])
    emptied.start()
    assert eventually(lambda: readings.read(emptied)) == sorted(rows)


def test_old_machines_out_of_reach_refuse_a_client_that_names_the_replacement(up, unstarted):
    original, replacement, _ = start_old_machines_out_of_reach(up, unstarted)
    for node in original.nodes:
        until_listening(node)
        with pytest.raises(psycopg.OperationalError, match=f"and not {replacement}"):
            node.connect(options=f"-c trefoil.cluster={replacement}")


def test_a_sole_survivor_comes_back_from_a_reboot_alone_only_until_it_has_admitted_others(up):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    survivor, *lost = cluster.nodes
    cluster.kill(lost)
    recover(survivor, *lost)
    survivor.kill()
    reboot([survivor])
    rows += write(survivor, day(1))
    go_back = take_snapshot(survivor)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    until_whole(cluster)
    rows += write(survivor, day(2))

    cluster.kill(cluster.nodes)
    go_back()
    reboot([survivor])
    wait_until(lambda: "waiting to hear from" in survivor.log(), "it says whom it waits for")
    assert_refused(survivor, "no majority")
    reboot(lost)
    assert_everywhere(cluster, rows)


@pytest.mark.parametrize("release", [releases.of_format_17, releases.of_format_15])
@pytest.mark.parametrize("are_removed", [False, True])
def test_machines_of_an_earlier_release_give_way_to_a_replacement_that_has_been_upgraded(up, are_removed, release):
    with release():
        cluster = up()
    survivor, *lost = cluster.nodes
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    cluster.kill(cluster.nodes)
    survivor.start()
    wait_until(lambda: not trefoil("recover", "--lost", "2,3", "--url", survivor.url, check=False).returncode, "it recovers")
    assert eventually(lambda: survivor.sql("SELECT max(format) FROM system.nodes, t")) == [(releases.FORMAT,)]
    if are_removed:
        cluster.add_node(), cluster.add_node()
        for statement in "DRAIN NODE 2", "DRAIN NODE 3", "REMOVE NODE 2", "REMOVE NODE 3":
            command, _, number = statement.lower().split()
            wait_until(lambda: not trefoil(command, number, "--url", survivor.url, check=False).returncode, statement)
    with release():
        for node in lost:
            cluster.processes.append(spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log"))
    wait_until(lambda: all((node.data / "retired").exists() for node in lost), "they give way", 30)


def test_an_alias_is_no_copy_of_the_table_of_that_name(shared_cluster):
    shared_cluster.sql("CREATE TABLE aliased (k int)")
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE heir AS SELECT 2 AS aliased")
        shared_cluster.sql("INSERT INTO aliased VALUES (1)")
        connection.execute("DROP TABLE aliased; ALTER TABLE heir RENAME TO aliased; COMMIT")
    assert shared_cluster.sql("TABLE aliased") == [(2,)]
