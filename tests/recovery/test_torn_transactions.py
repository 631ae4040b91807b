"""No forced recovery shows a part of a transaction, or of a refresh of buckets that are final."""

import re

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.steps.incomplete_copies import holders_and_others
from harness.steps.last_copies import recover
from harness.steps.recovery import back_up, restore_all, until_whole

TRANSFER = "UPDATE debits SET amount = amount - 1; UPDATE credits SET amount = amount + 1"
TOTAL = "SELECT (SELECT sum(amount) FROM debits) + (SELECT sum(amount) FROM credits)"


def create_accounts(cluster):
    for table in ("debits", "credits"):
        cluster.sql(f"CREATE TABLE {table} (k int PRIMARY KEY, amount int) WITH (shards = 1)")
        cluster.sql(f"INSERT INTO {table} VALUES (1, 50)")
    until_whole(cluster)


def accept_the_loss(node, table="debits"):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState) as refusal:
        eventually(lambda: node.value(f"SELECT count(*) FROM {table}"))
    partitions = re.search(r"--lost-partitions ([\d,]+)", refusal.value.diag.message_hint)[1]
    trefoil("recover", "--lost-partitions", partitions, "--url", node.url)


def test_a_table_whose_copies_lack_its_half_of_a_transfer_is_refused(up):
    cluster = up(nodes=4)
    create_accounts(cluster)
    early, (late,) = holders_and_others(cluster, "debits")
    for node in early:
        back_up(node)
        until_whole(cluster)
    late.sql(TRANSFER)
    cluster.settle()
    back_up(late)
    restore_all(cluster)
    until_whole(cluster)

    accept_the_loss(late)
    assert late.value("SELECT sum(amount) FROM debits") == 50


@pytest.mark.parametrize("is_behind", [True, False])
def test_a_survivor_answers_only_if_it_has_its_half_of_a_transfer(up, is_behind):
    cluster = up(nodes=5)
    wait_until(lambda: len(cluster.sql("SELECT 1 FROM system.nodes WHERE catalog_voter")) == 5, "all vote")
    create_accounts(cluster)
    holders, (other, _) = holders_and_others(cluster, "debits")
    # The other table must keep a replica too.
    credits = {replica.node for replica in cluster.replicas("credits")}
    survivor, *lost = sorted(holders, key=lambda node: node.number not in credits)
    if is_behind:
        survivor.kill()
    eventually(lambda: other.sql(TRANSFER))
    if not is_behind:
        cluster.settle()
    cluster.kill(lost)
    if is_behind:
        survivor.start()
    eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))
    wait_until(lambda: recover(survivor, lost).returncode == 0, "the recovery is made")

    if is_behind:
        accept_the_loss(survivor)
        assert survivor.value("SELECT sum(amount) FROM debits") == 50
    else:
        assert eventually(lambda: survivor.value(TOTAL)) == 100
        assert survivor.value("SELECT sum(amount) FROM debits") == 49


SITES = "FROM generate_series(1, 64) site"
READINGS = "(time timestamptz, site int, v int, PRIMARY KEY (time, site)) WITH (shards = 8)"
OLD = "date_trunc('day', now()) - interval '9 days'"


def store_and_thin(cluster, name):
    cluster.sql(f"CALL refresh_continuous_aggregate('{name}', NULL, NULL)")
    cluster.sql(f"SELECT drop_chunks('raw_{name}', older_than => interval '2 days')")
    cluster.sql(f"PURGE TRASH OF raw_{name}")


def test_copies_from_around_any_transaction_refuse_just_the_tables_that_have_a_part_of_one(up):
    cluster = up(nodes=4)
    for table in "inserted", "upserted", "untouched", "by_partition", "raw_corrected", "raw_recomputed", "raw_refreshed":
        cluster.sql(f"CREATE TABLE {table} {READINGS}; INSERT INTO {table} SELECT {OLD}, site, 1 {SITES}")
    for name in "corrected", "recomputed", "refreshed":
        buckets = f"SELECT time_bucket('1 hour', time) AS hour, site, sum(v) AS v FROM raw_{name} GROUP BY 1, 2"
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} WITH (timescaledb.continuous, shards = 8) AS {buckets} WITH NO DATA")
    for name in "corrected", "recomputed":
        store_and_thin(cluster, name)
    *early, late = cluster.nodes
    for node in early:
        until_whole(cluster)
        back_up(node)
    until_whole(cluster)

    late.sql(f"INSERT INTO inserted SELECT {OLD} + interval '1 hour', site, 2 {SITES}")
    late.sql(f"INSERT INTO upserted SELECT {OLD}, site, 2 {SITES} ON CONFLICT (time, site) DO UPDATE SET v = excluded.v")
    for site in range(1, 65):
        late.sql(f"UPDATE by_partition SET v = 2 WHERE site = {site}")
    late.sql("UPDATE corrected SET v = 2")
    late.sql("CALL refresh_continuous_aggregate('refreshed', NULL, NULL)")
    late.sql("ALTER MATERIALIZED VIEW recomputed COMPUTE FROM '2000-01-01'")
    late.sql(f"INSERT INTO raw_recomputed SELECT {OLD}, site, 2 {SITES}")
    store_and_thin(cluster, "recomputed")
    cluster.settle()
    back_up(late)
    restore_all(cluster)
    until_whole(cluster)

    for table in "untouched", "by_partition", "refreshed":
        assert late.value(f"SELECT count(*) FROM {table}") == 64
    # A refused table takes new rows, also in a new window.
    late.sql(f"INSERT INTO inserted SELECT now(), site, 3 {SITES}")
    for table in "inserted", "upserted", "corrected", "recomputed":
        accept_the_loss(late, table)
    counts = dict(late.sql("SELECT v, count(*) FROM inserted GROUP BY v"))
    assert (counts[1], counts[3]) == (64, 64) and 0 < counts[2] < 64
    assert late.value("SELECT count(*) FROM upserted") == 64
