"""Clocks that are wrong together lose no rows, and there is a way back from any wrong time."""

import json
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.clocks import RIGHT, Clocks
from harness.steps.clocks import DAY, DAYS, HOUR, assert_time_is, count, fill


@pytest.fixture
def cluster(unstarted):
    return unstarted()


def status(cluster):
    """Whether it is healthy once its replicas are, and what it says of clocks."""
    cluster.settle()
    report = json.loads(trefoil("status", "--url", cluster.url, "--json").stdout)
    return report["healthy"], " ".join(it for it in report["warnings"] if "clock" in it.lower())


def wait_until_healthy(cluster):
    wait_until(lambda: status(cluster) == (True, ""), "status has nothing to say")


EITHER_START = pytest.mark.parametrize("rebooted", [False, True], ids=["restarted", "rebooted"])


def start_all_again(clocks, error, rebooted, pin):
    """Returns `pin`, or a new snapshot if a reboot has ended that one."""
    (clocks.reboot_all if rebooted else clocks.restart_all)(*[error] * 3)
    if not rebooted:
        return pin
    with pytest.raises(psycopg.errors.SnapshotTooOld):
        count(clocks.cluster, snapshot=pin)
    return eventually(lambda: clocks.cluster.value("SELECT trefoil_snapshot()"))


@pytest.mark.parametrize(
    "errors, words",
    [
        ((RIGHT, 100 * DAY, 100 * DAY), "100 days ahead"),
        ((RIGHT, 2 * HOUR, 2 * HOUR), "2 hours ahead"),
        ((-100 * DAY,) * 3, "100 days behind"),
    ],
    ids=["months", "hours", "backwards"],
)
@EITHER_START
def test_clocks_that_jump_together_move_nothing_even_across_elections(cluster, errors, words, rebooted):
    clocks = Clocks(cluster)
    pin = fill(cluster)
    clocks.set(*errors)
    assert count(cluster) == count(cluster, snapshot=pin) == DAYS
    assert_time_is(cluster, RIGHT)
    is_healthy, warning = status(cluster)
    assert not is_healthy and words in warning and "ACCEPT CLOCKS" in warning

    # In the end no process is left that ever saw the right time.
    for node in cluster.nodes:
        node.kill()
        assert_time_is(cluster, RIGHT)
        clocks.start([node])
    assert_time_is(cluster, RIGHT)

    pin = start_all_again(clocks, RIGHT, rebooted, pin)
    assert count(cluster) == count(cluster, snapshot=pin) == DAYS
    assert_time_is(cluster, RIGHT)
    wait_until_healthy(cluster)


def test_a_cluster_that_was_off_for_a_month_resumes_and_expires_on_an_operators_word(cluster):
    clocks = Clocks(cluster)
    fill(cluster)
    clocks.reboot_all(*[30 * DAY] * 3)
    assert_time_is(cluster, 30 * DAY)
    assert count(cluster) == DAYS
    wait_until(lambda: status(cluster)[0], "it is healthy")
    assert "30 days" in status(cluster)[1] and "ACCEPT CLOCKS" in status(cluster)[1]

    cluster.sql("ACCEPT CLOCKS")
    wait_until(lambda: count(cluster) == 0, "the old windows expire")
    wait_until_healthy(cluster)


def test_panels_are_cached_after_a_long_outage(cluster):
    """Replicas cache only the past, and must not take a stamp that is a month behind for the present."""
    clocks = Clocks(cluster)
    fill(cluster)
    clocks.reboot_all(*[30 * DAY] * 3)
    end = eventually(lambda: cluster.value("SELECT date_trunc('hour', now()) - interval '1 hour'"))
    rows = ", ".join(f"('{end - timedelta(seconds=ago)}', 7)" for ago in range(1, 3601))
    eventually(lambda: cluster.sql(f"INSERT INTO r VALUES {rows}"))
    cluster.sql("CHECKPOINT")

    def blocks_read():
        panel = f"""SELECT time_bucket('10 seconds', time), count(*) FROM r
                    WHERE time >= '{end - HOUR}' AND time < '{end}' GROUP BY 1"""
        assert len(cluster.sql(panel, layout="by_time")) == 360
        last = "SELECT blocks FROM system.queries WHERE layouts = 'by_time' ORDER BY id DESC LIMIT 1"
        return cluster.value(last)

    assert blocks_read() > 0
    wait_until(lambda: blocks_read() == 0, "the panel comes from the cache")


@pytest.mark.parametrize("error", [100 * DAY, -100 * DAY], ids=["ahead", "behind"])
@EITHER_START
def test_a_restart_with_wrong_clocks_loses_nothing_and_needs_no_operator(cluster, error, rebooted):
    clocks = Clocks(cluster)
    pin = fill(cluster)
    pin = start_all_again(clocks, error, rebooted, pin)
    assert count(cluster) == count(cluster, snapshot=pin) == DAYS
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (%s, 2)", [datetime.now(UTC)]))

    clocks.set(RIGHT, RIGHT, RIGHT)
    assert_time_is(cluster, RIGHT)
    assert count(cluster) == count(cluster, snapshot=pin) == DAYS
    wait_until_healthy(cluster)


@EITHER_START
def test_a_wrong_time_that_an_operator_accepted_is_undone_and_its_snapshots_stand(cluster, rebooted):
    clocks = Clocks(cluster)
    before = fill(cluster)
    clocks.set(*[100 * DAY] * 3)
    cluster.sql("ACCEPT CLOCKS")
    wait_until(lambda: count(cluster) == 0, "every window expires")
    [(during, wrong_now)] = cluster.sql("SELECT trefoil_snapshot(), now()")
    assert cluster.value("SELECT sum(rows) FROM system.trash") == DAYS

    during = start_all_again(clocks, RIGHT, rebooted, during)
    if rebooted:
        wrong_now = cluster.value("SELECT now()", snapshot=during)
        assert wrong_now > datetime.now(UTC) + 99 * DAY
    assert "100 days behind" in status(cluster)[1]
    eventually(lambda: cluster.sql("ACCEPT CLOCKS"))
    assert_time_is(cluster, RIGHT)
    assert before < during < cluster.value("SELECT trefoil_snapshot()")
    for node in cluster.nodes:
        assert rebooted or count(node, snapshot=before) == DAYS
        assert [count(node, snapshot=during), count(node)] == [0, DAYS]
        assert node.value("SELECT now()", snapshot=during) == wrong_now
    wait_until_healthy(cluster)
    cluster.verify()


@pytest.mark.parametrize("error", [100 * DAY, -100 * DAY], ids=["ahead", "behind"])
def test_a_founder_with_a_wrong_clock_is_overruled_by_the_nodes_that_join(cluster, error):
    clocks = Clocks(cluster, error, RIGHT, RIGHT)
    fill(cluster)
    assert_time_is(cluster, RIGHT)
    wait_until(lambda: status(cluster)[0], "it is healthy")
    assert "node 1" in status(cluster)[1]
    clocks.reboot_all(RIGHT, RIGHT, RIGHT)
    assert_time_is(cluster, RIGHT)
    wait_until_healthy(cluster)


def test_a_cluster_that_was_founded_at_a_wrong_time_is_set_right(cluster):
    clocks = Clocks(cluster, *[100 * DAY] * 3)
    clocks.set(RIGHT, DAY, 100 * DAY)
    with pytest.raises(psycopg.Error, match="no majority .* agrees on the time"):
        cluster.sql("ACCEPT CLOCKS")
    clocks.set(RIGHT, RIGHT, RIGHT)
    cluster.sql("ACCEPT CLOCKS")
    fill(cluster)
    assert_time_is(cluster, RIGHT)


def test_one_slow_clock_and_one_dead_node_do_not_stop_the_time(cluster):
    clocks = Clocks(cluster)
    fill(cluster)
    cluster.node(3).kill()
    clocks.set(RIGHT, -DAY, RIGHT)
    for _ in range(3):
        clocks.let_run()
    assert_time_is(cluster, RIGHT)
