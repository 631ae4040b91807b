"""Damage that leaves every saved row readable somewhere ends no partition."""

from contextlib import closing
from pathlib import Path

from harness import PATIENCE, eventually, trefoil, wait_until
from harness.known_issues import broken_by, known_under_load
from harness.steps.corruption import flip

TABLE = "CREATE TABLE t (time timestamptz, site int, sensor int, v float8, PRIMARY KEY (time, site, sensor))"


def assert_packs_are_mended(cluster, shares_of_each, patience=PATIENCE):
    cluster.sql(f"{TABLE} WITH (shards = 1)")
    cluster.sql(
        "INSERT INTO t SELECT date_trunc('hour', now()) - g * interval '1 second', s, k, random() "
        "FROM generate_series(1, 30) g, generate_series(1, 50) s, generate_series(1, 50) k ORDER BY 1, 2, 3"
    )
    total = "SELECT count(*), sum(v) FROM t"
    before = cluster.sql(total)

    def named_packs():
        """A pack counts only once a manifest names it."""
        files = [file for replica in cluster.replicas("t") for file in cluster.inspect(replica)]
        packs = [Path(it["path"]) for it in files if (it["kind"], it["rows"]) == ("pack", 75_000)]
        return len(packs) == 3 and packs

    packs = wait_until(named_packs, "the rows are in packs")
    cluster.kill(cluster.nodes)
    for pack, shares in zip(packs, shares_of_each, strict=True):
        for share in shares:
            flip(pack, share)
    for node in cluster.nodes:
        node.start()
    assert wait_until(lambda: [cluster.sql(total)], "the cluster answers", patience) == [before]
    wait_until(lambda: any("salvaged partition" in node.log() for node in cluster.nodes), "one has been salvaged")


def test_a_bad_bit_at_another_place_in_each_replicas_pack_is_mended(cluster):
    assert_packs_are_mended(cluster, [[0.2], [0.5], [0.8]])


@known_under_load("a checksum finds one wrong byte, and a digest only a whole chunk")
def test_two_bad_bytes_at_other_places_of_one_chunk_in_each_replicas_pack_are_mended(cluster):
    with broken_by(TimeoutError, "is being repaired"):
        assert_packs_are_mended(cluster, [[0.2, 0.21], [0.5, 0.51], [0.8, 0.81]], patience=8)


def test_a_bad_bit_in_rows_that_are_rolled_back_costs_a_lone_node_nothing(node):
    node.sql(f"{TABLE} WITH (shards = 1)")
    node.sql("INSERT INTO t VALUES ('2020-01-01', 0, 0, 1)")
    with closing(node.connect()) as connection:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO t SELECT '2020-01-01', g, 0, random() FROM generate_series(1, 1000) g")
        connection.execute("SELECT count(*) FROM t")
        node.sql("CHECKPOINT")
        [staged] = node.node(1).data.glob("replicas/*/*.staged")
        flip(staged, 0.3)
        assert trefoil("verify", "--url", node.url, check=False).returncode == 1
        connection.execute("ROLLBACK")
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 1
