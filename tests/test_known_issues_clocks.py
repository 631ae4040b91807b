"""What one wrong clock is known to do to other nodes. See docs/known-issues.md."""

from harness import eventually, readings
from harness.readings import grid
from test_known_issues_disks import StillBroken, known_issue
from test_old_disks import write_in_turn
from test_resumed import start_with_a_clock_that_has_lost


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
