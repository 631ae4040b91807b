"""What a restore from copies of disks still gets wrong."""

import psycopg
import pytest

from harness import eventually, wait_until
from test_recovery import back_up, restore_all, until_whole

LONGEST_LEAP = 32 * 366 * 86_400 * 10**6


class StillWrong(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillWrong, reason="the latest catalog is taken, whatever its partitions have")
def test_a_table_that_was_swapped_between_the_copies_comes_back_whole(up):
    cluster = up(nodes=4)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    cluster.settle()
    *early, late = cluster.nodes
    for node in early:
        back_up(node)
    until_whole(cluster)
    late.sql("""CREATE TABLE next (k int PRIMARY KEY) WITH (shards = 16);
        INSERT INTO next SELECT * FROM generate_series(1, 1000); DROP TABLE t; ALTER TABLE next RENAME TO t""")
    cluster.settle()
    back_up(late)
    restore_all(cluster)
    until_whole(cluster)
    try:
        rows = cluster.value("SELECT count(*) FROM t")
    except psycopg.Error:
        return
    if rows not in (1, 1000):
        raise StillWrong(f"it has {rows} rows")


@pytest.mark.xfail(strict=True, raises=StillWrong, reason="a copy cannot know how far the numbers have leapt since")
def test_snapshots_numbers_rise_through_a_restore_of_copies_from_before_power_cuts(cluster):
    def number():
        return eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))

    def has_leapt_far():
        cluster.kill(cluster.nodes)
        for node in cluster.nodes:
            node.forget_mark()
            node.start()
        until_whole(cluster)
        return number() > first + LONGEST_LEAP

    for node in cluster.nodes:
        back_up(node)
    first = number()
    wait_until(has_leapt_far, "no single leap can catch up", 600)
    before = number()
    restore_all(cluster)
    if number() < before:
        raise StillWrong("the numbers have fallen")
