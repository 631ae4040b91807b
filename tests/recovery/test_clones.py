"""A clone and the cluster that it came from are strangers, whatever addresses and seeds they have."""

import shutil
import signal

import pytest

from harness import eventually, readings, trefoil
from harness.steps.clones import restore_alone, stopped_with_copies
from harness.steps.founding import id_of, start_until_it_waits
from harness.steps.recovery import assert_everywhere, assert_refused, day, recover, start_with_rows, until_whole, write
from harness.steps.recovery_losses import start_copy, stop_and_copy, until_listening


def test_a_clone_at_most_voters_addresses_leaves_alone_a_node_that_it_names_as_lost(up, unstarted):
    original, rows = stopped_with_copies(up)
    first, *away = original.nodes
    first.start()
    clone, seeds = unstarted(2), [node.peer_port for node in original.nodes]
    for node, copy in zip(away, clone.nodes, strict=True):
        copy.port, copy.peer_port = node.port, node.peer_port
        start_copy(copy, node.dir / "copy", seeds, "--clone")
        until_listening(copy)
    recover(clone.node(1), first)
    write(clone.node(2), day(1))

    assert_refused(first, "no majority")
    assert id_of(first) != id_of(clone)
    clone.kill(clone.nodes)
    for node in away:
        node.start()
    assert_everywhere(original, rows)
    assert original.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_clone_in_a_members_place_does_not_join_the_running_cluster(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    *live, away = original.nodes
    stop_and_copy(original, [away])
    later = write(live[0], day(1))

    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = away.port, away.peer_port
    start_copy(copy, away.dir / "copy", [node.peer_port for node in original.nodes], "--clone")
    assert_refused(copy, "node 1 does not answer")
    answering = "SELECT node FROM system.nodes WHERE state = 'up'"
    assert copy.sql(answering) == [(away.number,)]
    assert (away.number,) not in live[0].sql(answering)

    recover(copy, *live)
    assert eventually(lambda: readings.read(copy)) == sorted(rows)
    assert eventually(lambda: readings.read(live[0])) == sorted(rows + later)


@pytest.mark.parametrize("config", ["names the cluster", "names none"])
def test_an_emptied_node_does_not_join_a_clone_while_its_other_seeds_are_down(up, unstarted, config):
    original, rows = stopped_with_copies(up)
    away, second, emptied = original.nodes
    copy = restore_alone(unstarted, original, away, "--clone", away)
    write(copy, day(1))

    shutil.rmtree(emptied.data)
    if config == "names none":
        emptied.configure(cluster=None)
    start_until_it_waits(emptied, "it is in a clone")
    copy.kill()
    away.start()
    second.start()
    assert_everywhere(original, rows)


def test_a_node_that_names_a_clone_joins_it(up, unstarted):
    original, rows = stopped_with_copies(up)
    away, _, emptied = original.nodes
    copy = restore_alone(unstarted, original, away, "--clone", away)
    shutil.rmtree(emptied.data)
    emptied.configure(cluster=id_of(copy))
    emptied.start()
    assert eventually(lambda: readings.read(emptied)) == sorted(rows)


def test_a_node_of_the_original_does_not_start_on_a_clones_disk(up, unstarted):
    original, _ = stopped_with_copies(up)
    node = original.node(1)
    copy = restore_alone(unstarted, original, node, "--clone")
    cloned = id_of(copy)
    copy.kill(signal.SIGTERM)
    config = node.dir / "config.toml"
    done = trefoil("node", "--config", config, "--data-dir", copy.data, check=False)
    assert done.returncode == 1 and f"belongs to cluster {cloned}" in done.stderr


def test_a_restore_must_say_whether_it_is_a_clone_or_a_replacement(up):
    cluster = up(1)
    cluster.stop()
    trusting = ["--trust-disk", cluster.node(1).dir / "config.toml"]
    for flags in [trusting, [*trusting, "--clone", "--replace"], ["--lost", 2, "--clone"]]:
        done = trefoil("recover", *flags, check=False)
        assert done.returncode == 2 and "--clone" in done.stderr
    assert not (cluster.node(1).data / "suspended").exists()
