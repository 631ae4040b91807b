"""What wrong clocks are known to do. See docs/known-issues.md."""

from datetime import UTC, datetime, timedelta

from harness import eventually, readings, wait_until
from harness.clocks import RIGHT, Clocks
from harness.known_issues import StillBroken, known_issue
from harness.readings import grid
from harness.steps.clocks import DAY, DAYS, assert_time_is, count, fill
from harness.steps.old_disks import write_in_turn
from harness.steps.resumed_machines import start_with_a_clock_that_has_lost


@known_issue("a node cannot tell a peer's clock that has gained from its own that has lost")
def test_a_monotonic_clock_that_jumps_ahead_restarts_no_other_node(cluster):
    *peers, fast = cluster.nodes
    cluster.sql(readings.create(shards=6))
    write_in_turn(cluster, range(5))
    fast.kill()
    start_with_a_clock_that_has_lost(-3, fast, cluster)
    eventually(lambda: readings.copy(fast, grid(range(5, 10))))
    assert eventually(lambda: readings.read(fast)) == sorted(grid(10))
    if restarted := [it.number for it in peers if "starts over without its mark" in it.log()]:
        raise StillBroken(f"the nodes {restarted} have started over")


def test_a_time_that_is_set_back_by_itself_brings_back_no_row_that_a_deletion_has_passed_over(unstarted):
    clocks = Clocks(cluster := unstarted(keep_free="0"))
    create = """CREATE TABLE IF NOT EXISTS r (time timestamptz, id int, kw int, PRIMARY KEY (time, id))
                WITH (retention = '2 hours', time_window = '10 minutes')"""
    eventually(lambda: cluster.sql(create))
    # The one hour of an outage that retention believes is enough to expire it.
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (%s, 1)", [datetime.now(UTC) - timedelta(minutes=80)]))
    clocks.restart_all(*[100 * DAY] * 3)
    wait_until(lambda: count(cluster) == 0, "its window expires")
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (now(), 1)"))
    eventually(lambda: cluster.sql("DELETE FROM r WHERE kw IS NULL"))
    clocks.set(*[RIGHT] * 3)
    wait_until(lambda: cluster.value("SELECT now()") < datetime.now(UTC) + DAY, "the time follows the clocks back")
    assert count(cluster) == 0
    eventually(lambda: cluster.sql("RESTORE WINDOWS OF r AS old"))
    assert cluster.value("SELECT count(*) FROM old") == 1


def test_nor_do_clocks_that_an_operator_accepts(unstarted):
    clocks = Clocks(cluster := unstarted(keep_free="0"))
    fill(cluster)
    cluster.sql("ALTER TABLE r ADD kw int")
    clocks.set(*[100 * DAY] * 3)
    eventually(lambda: cluster.sql("ACCEPT CLOCKS"))
    wait_until(lambda: count(cluster) == 0, "every window expires")
    eventually(lambda: cluster.sql("DELETE FROM r WHERE kw IS NULL"))
    clocks.set(*[RIGHT] * 3)
    eventually(lambda: cluster.sql("ACCEPT CLOCKS"))
    assert_time_is(cluster, RIGHT)
    assert count(cluster) == 0
    cluster.sql("RESTORE WINDOWS OF r AS old")
    assert cluster.value("SELECT count(*) FROM old") == DAYS
