"""Windows that outlive their table's retention vanish as one event, by the cluster's time alone."""

from datetime import timedelta

import psycopg
import pytest

from harness import eventually, faketime, wait_until

LAYOUTS = ["by_time", "by_tag"]


def create(cluster, window, retention):
    cluster.sql(f"""
        CREATE TABLE t (time timestamptz, tag integer, PRIMARY KEY (time, tag))
        WITH (layouts = 'by_time (time), by_tag (tag)', shards = 4,
              time_window = '{window}', retention = '{retention}', trash_retention = '0 s')""")


def fill(cluster, offset):
    """Forty rows at one time, in all shards. Returns that time."""
    time = eventually(lambda: cluster.value("SELECT now()")) + offset
    insert = "INSERT INTO t SELECT %s::timestamptz, n FROM generate_series(1, 40) AS s(n)"
    eventually(lambda: cluster.sql(insert, [time]))
    return time


def count(through, **settings):
    return eventually(lambda: through.value("SELECT count(*) FROM t", **settings))


def restart(cluster, nodes, clock):
    cluster.kill(nodes)
    for node in nodes:
        node.start(env=faketime.env(clock))


def test_a_window_expires_whole_and_older_snapshots_keep_it(cluster):
    create(cluster, window="1 second", retention="8 seconds")
    fill(cluster, timedelta(minutes=30))
    doomed = fill(cluster, timedelta(0))
    [(pin, rows)] = cluster.sql("SELECT trefoil_snapshot(), count(*) FROM t")
    assert rows == 80

    def has_expired():
        rows = count(cluster)
        assert rows in (80, 40)
        return rows == 40

    wait_until(has_expired, "the window expires")
    for node in cluster.nodes:
        for layout in LAYOUTS:
            assert (count(node, layout=layout), count(node, layout=layout, snapshot=pin)) == (40, 80)
    assert all(replica.window_start > doomed for replica in cluster.replicas("t"))
    with pytest.raises(psycopg.errors.DataError):
        cluster.sql("INSERT INTO t VALUES (%s, 1)", [doomed])
    cluster.verify()


def test_the_files_of_an_expired_window_go_once_the_horizon_has_passed(up):
    cluster = up(keep_free=0)
    create(cluster, window="1 minute", retention="1 hour")
    fill(cluster, timedelta(minutes=-50))
    folders = [cluster.folder_of(replica) for replica in cluster.replicas("t")]
    fill(cluster, timedelta(0))

    restart(cluster, cluster.nodes, "+15m")
    wait_until(lambda: count(cluster) == 40, "the window expires")
    assert all(folder.exists() for folder in folders)

    # The horizon goes by running time, and an outage counts as that if it is under five minutes.
    for clock in ["+19m", "+23m", "+27m", "+31m"]:
        assert all(folder.exists() for folder in folders)
        restart(cluster, cluster.nodes, clock)
        assert count(cluster) == 40
    wait_until(lambda: not any(folder.exists() for folder in folders), "its files are deleted")
    assert count(cluster) == 40


def test_a_catalog_leader_whose_clock_is_a_year_ahead_expires_nothing(cluster):
    create(cluster, window="1 minute", retention="1 hour")
    time = fill(cluster, timedelta(0))
    wild, *sane = cluster.nodes
    restart(cluster, [wild], "+1y")

    def is_led_by_the_wild_one():
        leader = cluster.catalog_leader()
        if leader is not wild:
            leader.kill()
            leader.start()
        return leader is wild

    wait_until(is_led_by_the_wild_one, "it leads the catalog")
    fill(cluster, timedelta(seconds=1))
    for node in [wild, *sane]:
        assert count(node) == 80
        assert eventually(lambda: node.value("SELECT now()")) < time + timedelta(minutes=30)
