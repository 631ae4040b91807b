"""Open bugs at FINISH UPGRADE. docs/known-issues.md describes each."""

import pytest

from harness import releases
from test_known_issues_disks import StillBroken, known_issue


@pytest.fixture
def unfinished(up):
    with releases.previous():
        cluster = up()
    for node in cluster.nodes:
        releases.restart(node, releases.current)
    return cluster


@known_issue("from format 17 on, an attempt's rows are named after its user too")
def test_a_batch_that_is_sent_again_across_the_upgrade_is_saved_once(unfinished):
    def send(attempt):
        statement = f"COPY t FROM STDIN (ATTEMPT '8f3a0c6d51e2b947/{attempt}/0')"
        with unfinished.connect() as connection, connection.cursor().copy(statement) as copy:
            copy.write("1\n")

    unfinished.sql("CREATE TABLE t (n int)")
    send(1)
    send(2)
    assert unfinished.value("SELECT count(*) FROM t") == 1
    releases.finish_upgrade(unfinished)
    send(3)
    if unfinished.value("SELECT count(*) FROM t") != 1:
        raise StillBroken("the row is there twice")
