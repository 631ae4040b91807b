"""No forced recovery shows half of a transaction that updated rows."""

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


def accept_the_loss(node):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState) as refusal:
        eventually(lambda: node.value("SELECT sum(amount) FROM debits"))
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
