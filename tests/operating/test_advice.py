"""`trefoil advise` proposes layouts that suit the queries, and none where there is little to gain."""

import json
import re

import psycopg
import pytest

from harness import eventually, listing, trefoil, wait_until

TABLE = '"Wind\'s data"'


def advise(node):
    return json.loads(trefoil("advise", "Wind's data", "--url", node.url, "--json").stdout)


def ask(cluster, count):
    """Each question names one signal, which lies in the middle of the key. Returns the blocks that they read."""
    blocks = 0
    for nth in range(count):
        query = f'EXPLAIN ANALYZE SELECT stddev(v) FROM {TABLE} WHERE "Signal" = {nth}'
        plan = eventually(lambda query=query, nth=nth: cluster.node(1 + nth % 2).sql(query))
        blocks += int(re.search(r"blocks read: (\d+)", str(plan))[1])
    return blocks


def advice_from(node, scans):
    return wait_until(lambda: (advice := advise(node))["scans"] >= scans and advice, "the scans have been counted")


def test_advice_that_is_taken_reads_far_less_and_is_then_not_repeated(up):
    cluster = up(tolerated_wait="1m")
    cluster.sql(f"""CREATE TABLE {TABLE} (time timestamptz, mast int, "Signal" int, height int, v float8,
        PRIMARY KEY (time, mast, "Signal", height)) WITH (shard_by = 'mast', shards = 2)""")
    first = cluster.node(1)
    assert advise(first)["statement"] is None
    cluster.sql(f"""INSERT INTO {TABLE} SELECT timestamptz '2026-01-01' + n / 20000 * interval '1 second',
        n % 200, n / 200 % 50, n / 10000 % 2, n % 977 FROM generate_series(0, 599999) n""")
    cluster.sql("CHECKPOINT")

    before = ask(cluster, 12)
    cluster.node(3).kill()
    eventually(lambda: first.value(f"SELECT count(*) FROM {TABLE} WHERE mast = 1"))
    advice = advice_from(first, 12)
    assert '"by_Signal" ("Signal", ' in advice["best_layouts"]
    assert advice["best_cost"] < 0.7 * advice["present_cost"]
    assert advice["statement"] + ";" in trefoil("advise", "Wind's data", "--url", first.url).stdout
    wait_until(lambda: not listing(cluster.dir, "node-*/data/*/trials/*"), "the trials' files are gone")

    cluster.node(3).start()
    cluster.sql(advice["statement"])
    cluster.settle()
    assert advise(first)["scans"] == 0
    explain = f'EXPLAIN SELECT stddev(v) FROM {TABLE} WHERE "Signal" = 20'
    plan = wait_until(lambda: "no estimate" not in (it := str(cluster.sql(explain))) and it, "all replicas quote")
    assert 12 * int(re.search(r"by_Signal: (\d+) blocks", plan)[1]) < before / 4
    ask(cluster, 24)
    assert advice_from(first, 12)["statement"] is None


def test_advice_is_for_admins_and_for_tables_of_readings(shared_cluster):
    shared_cluster.sql("CREATE TABLE assets (name text PRIMARY KEY)")
    shared_cluster.sql("CREATE TABLE r (time timestamptz PRIMARY KEY)")
    shared_cluster.sql("CREATE USER ada PASSWORD 'lovelace' IN ROLE reader")
    for arguments, error in [
        ("", psycopg.errors.InvalidParameterValue),
        ("NULL", psycopg.errors.InvalidParameterValue),
        ("'nothing'", psycopg.errors.UndefinedTable),
        ("'assets'", psycopg.errors.FeatureNotSupported),
    ]:
        with pytest.raises(error):
            shared_cluster.sql(f"SELECT * FROM trefoil_advise({arguments})")
    with (
        shared_cluster.connect(user="ada", password="lovelace") as reader,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        reader.execute("SELECT * FROM trefoil_advise('r')")
