"""Steps of `recovery/test_incomplete_copies.py` that other tests share."""

from harness import eventually, releases, wait_until
from harness.steps.last_copies import recover
from harness.steps.recovery import until_whole

CREATE = "CREATE TABLE next (k int PRIMARY KEY) WITH (shards = {})"
FILL = "INSERT INTO next SELECT * FROM generate_series(1, 1000)"
SWAP = "DROP TABLE t; ALTER TABLE next RENAME TO t"


def holders_and_others(cluster, table):
    cluster.settle()
    numbers = {replica.node for replica in cluster.replicas(table)}
    return [[node for node in cluster.nodes if (node.number in numbers) == holds] for holds in (True, False)]


def start_in_format_15(up, nodes):
    with releases.of_format_15():
        return up(nodes=nodes)


def lose_the_holders_of_a_swapped_table(cluster, swap=SWAP, is_behind=True, create=CREATE):
    """Returns the survivor. It has heard of the swap, but has none of its rows if it is behind."""
    cluster.sql(f"CREATE TABLE t (k int PRIMARY KEY); {create.format(1)}")
    cluster.sql("INSERT INTO next VALUES (0)")
    wait_until(lambda: len(cluster.sql("SELECT 1 FROM system.nodes WHERE catalog_voter")) == 5, "all vote")
    until_whole(cluster)
    (survivor, *lost), (other, _) = holders_and_others(cluster, "next")
    if is_behind:
        survivor.kill()
    eventually(lambda: other.sql(f"{FILL} ON CONFLICT DO NOTHING"))
    other.sql(swap)
    if not is_behind:
        cluster.settle()
    cluster.kill(lost)
    if is_behind:
        survivor.start()
    eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))
    wait_until(lambda: recover(survivor, lost).returncode == 0, "the recovery is made")
    return survivor
