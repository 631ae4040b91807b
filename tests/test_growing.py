"""A table's shards are raised while it is in use, and many nodes are run by the scale trial."""

import subprocess
import sys
from collections import Counter
from datetime import timedelta
from pathlib import Path

import psycopg
import pytest

from harness import ports, readings
from harness.readings import LAYOUTS, START, grid, row

DAY = 86_400


def test_more_shards_apply_to_new_windows_and_old_ones_keep_their_keys(up):
    cluster = up(nodes=3)
    cluster.sql(readings.create(shards=2))
    old, new = grid(range(-DAY, -DAY + 2)), grid(2)
    readings.insert(cluster, old)
    of_a_site = "SELECT count(*) FROM readings WHERE site = 's003'"
    assert [cluster.value(of_a_site) for _ in range(5)] == [16] * 5

    cluster.node(2).sql("ALTER TABLE readings SET (shards = 5)")
    old = [it._replace(value=-1.0) for it in old]
    readings.insert(cluster.node(3), old + new)
    cluster.stop()
    cluster.start()

    day = lambda replica: (replica.window_start - START) // timedelta(1)
    assert Counter(map(day, cluster.replicas())) == {-2: 3 * 2, -1: 3 * 5}
    assert cluster.value("SELECT shards FROM system.tables") == 5
    assert cluster.value(of_a_site) == 32
    for layout in LAYOUTS:
        assert readings.read(cluster, layout=layout) == sorted(old + new)
    cluster.verify()

    for statement, sqlstate in [
        ("ALTER TABLE readings SET (shards = 0)", "22023"),
        ("ALTER TABLE nothing SET (shards = 2)", "42P01"),
        ("ALTER TABLE readings ADD COLUMN more real", "0A000"),
    ]:
        with pytest.raises(psycopg.Error) as refusal:
            cluster.sql(statement)
        assert refusal.value.sqlstate == sqlstate


def test_a_new_window_is_spread_by_the_weight_that_its_shards_had_the_day_before(up):
    cluster = up(nodes=6)
    cluster.sql(readings.create(shards=24))
    sizes = [round(40 ** (site / 40)) for site in range(40)]
    for second in [-DAY, 0]:
        rows = [row(second, 2 * site, n) for site, size in enumerate(sizes) for n in range(size)]
        readings.insert(cluster, rows)
        cluster.settle()

    def unevenness(window):
        loads = Counter()
        for r in cluster.replicas():
            loads.update({key: r.rows for key in [r.node, (r.node, r.layout)] if r.window_start == window})
        return sum(load**2 for load in loads.values())

    first, second = sorted({r.window_start for r in cluster.replicas()})
    assert unevenness(second) < unevenness(first)


def test_the_scale_trial_runs(tmp_path):
    with ports.claim() as base_port:
        small = "--nodes 5 --shards 4 --seconds 1 --batches 20 --panels 20 fill read load"
        command = [sys.executable, "-m", "scale", f"--dir={tmp_path}", f"--base-port={base_port}"]
        subprocess.run(command + small.split(), cwd=Path(__file__).parent, check=True)
