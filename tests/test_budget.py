"""`--memory` is divided into shares, and a node stays within it."""

from pathlib import Path

from harness import trefoil

MIB = 2**20
FAULT = Path(__file__).parents[1] / "scripts/fault.sh"


def test_a_small_node_stays_within_its_memory_while_history_is_loaded_and_a_node_is_lost(up):
    """With memory to spare, the same load takes about 600 MiB of the fullest node."""
    cluster = up(4, memory="512MiB", threads=2, grace="1s")
    fleet = ["--turbines", 400, "--history", "5m", "--panel-rate", 60, "--analyst-rate", 1]
    times = ["--warmup", "1s", "--duration", "2s", "--check-time", "1s"]
    trefoil("bench", "--url", cluster.url, *fleet, *times, "--scenario", "loss", "--fault-command", f"{FAULT} {cluster.dir}")

    nodes = cluster.sql("SELECT * FROM system.nodes WHERE state = 'up'")
    assert len(nodes) == 3 and max(node.peak_memory_bytes for node in nodes) <= 512 * MIB
    assert {node.max_replicas for node in nodes} == {1092}
    rows = cluster.sql("SELECT * FROM system.memory WHERE node = %s", [nodes[0].node])
    shares = {row.share: row for row in rows if row.cache is None}
    assert 511 * MIB < sum(share.budget_bytes for share in shares.values()) <= 512 * MIB
    for name in ["tiles", "indexes", "plans"]:
        caches = [row for row in rows if row.share == name and row.cache]
        assert 0 < sum(cache.used_bytes for cache in caches) <= shares[name].budget_bytes, name


def test_a_budget_that_cannot_work_is_refused_before_anything_starts(tmp_path):
    for flags, why in [(["--memory", "100MiB"], "at least 512MiB"), (["--memory", "1GiB", "--query-memory", "2GiB"], "comes out of")]:
        done = trefoil("up", "--dir", tmp_path, *flags, check=False)
        assert done.returncode != 0 and why in done.stderr
    assert not list(tmp_path.glob("node-*"))
