"""A table's shards are raised while it is in use, and many nodes are run by the scale trial."""

import subprocess
import sys
from collections import Counter
from datetime import timedelta
from pathlib import Path

import psycopg
import pytest

from harness import ports, readings, trefoil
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
        ("ALTER TABLE readings ALTER COLUMN site TYPE bigint", "0A000"),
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


def test_a_new_window_parts_large_sites_and_splits_one_that_is_too_large_only_if_it_may(up, tmp_path):
    cluster = up(nodes=3)
    cluster.sql(readings.create(shards=4))
    # One site has over half of all the turbines.
    sizes = [120, 20, 20, 15, 15, 10, 10, 5, 5]
    turbines = [(f"s{site:03}", f"t{n:03}") for site, size in enumerate(sizes) for n in range(size)]

    def write(day, value):
        listed = ", ".join(f"('{site}', '{turbine}')" for site, turbine in turbines)
        cluster.sql(
            f"""INSERT INTO readings
                SELECT '{readings.at(day * DAY)}'::timestamptz + n * interval '1 second', 'r', site, 'm', turbine, 'x', {value}
                FROM (VALUES {listed}) AS turbines (site, turbine), generate_series(1, 200) AS seconds (n)"""
        )
        cluster.settle()

    def rows_in_shards(day):
        start = readings.at(day * DAY - DAY // 2)
        return sorted(r.rows for r in cluster.replicas() if (r.window_start, r.layout) == (start, "by_time"))

    write(-2, 1)
    write(-1, 1)
    cluster.sql("ALTER TABLE readings SET (split_by = 'turbine')")
    write(0, 1)
    cluster.sql("ALTER TABLE readings RESET (split_by)")
    hashed, parted, split = map(rows_in_shards, [-2, -1, 0])
    assert hashed[-1] > parted[-1] == 120 * 200
    assert split[-1] < 1.4 * sum(split) / 4

    # Every key keeps its partition, even in another cluster, so these rows replace the old ones.
    trefoil("backup", tmp_path / "backup", "--url", cluster.url)
    cluster = up(nodes=3)
    trefoil("restore", tmp_path / "backup", "--url", cluster.url)
    cluster.stop()
    cluster.start()
    for day in [-2, -1, 0]:
        write(day, 2)
    for layout in LAYOUTS:
        for site, size in enumerate(sizes):
            of_site = f"SELECT count(*), min(value) FROM readings WHERE site = 's{site:03}'"
            assert cluster.sql(of_site, layout=layout) == [(3 * 200 * size, 2)]
            for turbine in range(5):
                assert cluster.sql(f"{of_site} AND turbine = 't{turbine:03}'", layout=layout) == [(600, 2)]
    with pytest.raises(psycopg.errors.InvalidTableDefinition):
        cluster.sql("ALTER TABLE readings SET (split_by = 'site')")


def test_the_scale_trial_runs(tmp_path):
    with ports.claim() as base_port:
        small = "--nodes 5 --shards 4 --seconds 1 --batches 20 --panels 20 fill read load"
        command = [sys.executable, "-m", "scale", f"--dir={tmp_path}", f"--base-port={base_port}"]
        subprocess.run(command + small.split(), cwd=Path(__file__).parents[1], check=True)
