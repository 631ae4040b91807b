"""A node that holds memory which no account knows of refuses new work, keeps voting, and recovers by itself."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from psycopg import errors

import harness
from harness import eventually, metrics, wait_until
from harness.container import MEMORY, MIB

pytestmark = pytest.mark.peak_memory


def test_a_node_past_its_memory_refuses_loads_and_queries_until_it_has_fallen_back(up, tmp_path):
    library, ballast = tmp_path / "ballast.so", tmp_path / "ballast"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(harness.__file__).with_name("ballast.c"), "-lpthread"], check=True)
    cluster = up(3, memory=MEMORY)
    full, sound = cluster.node(1), cluster.node(2)
    full.sql("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE old (k int); CREATE USER guest; GRANT SELECT ON t TO guest")
    full.kill()
    full.start(env={"LD_PRELOAD": library, "BALLAST": ballast})
    cluster.settle()

    with full.connect() as db, full.connect() as pending:
        pending.execute("BEGIN; INSERT INTO t VALUES (1)")
        assert metrics.total([full], "memory_guard_trips_total") == 0
        ballast.touch()
        os.truncate(ballast, 650 * MIB)
        wait_until(lambda: metrics.total([full], "memory_guard_trips_total") == 1, "the guard has tripped")

        for refused in ["INSERT INTO t VALUES (2)", "SELECT count(*) FROM t"]:
            with pytest.raises(errors.InsufficientResources, match="passed its --memory"):
                db.execute(refused)
        pending.execute("COMMIT")
        db.execute("REVOKE ALL ON t FROM guest")
        db.execute("DROP TABLE old")
        assert db.execute("SELECT count(*) FROM system.nodes").fetchone() == (3,)
        sound.sql("INSERT INTO t VALUES (3)")
        assert [sound.value(f"SELECT sum(k) + {turn} - {turn} FROM t") for turn in range(20)] == [4] * 20

        os.truncate(ballast, 0)
        db.execute("INSERT INTO t VALUES (5)")
        assert db.execute("SELECT sum(k) FROM t").fetchone() == (9,)


def test_idle_series_that_are_larger_than_the_budget_keep_nobody_out(up):
    node = up(1, memory="6GiB").node(1)
    node.sql("CREATE TABLE big (k text PRIMARY KEY); CREATE TABLE small (k int PRIMARY KEY); INSERT INTO small VALUES (1)")
    for first in range(0, 800_000, 100_000):
        node.sql(f"INSERT INTO big SELECT repeat(md5(n::text), 30) FROM generate_series({first}, {first + 99_999}) n")
    node.sql("CHECKPOINT")
    node.kill(signal.SIGTERM)
    node.configure(memory=MEMORY, query_memory=None)
    node.start()
    eventually(lambda: node.sql("SELECT count(*) FROM system.replicas"))
    # This reads the series, whether or not it is then refused.
    with contextlib.suppress(errors.OperationalError):
        node.sql("SELECT count(*) FROM big WHERE k LIKE 'a%'")
    assert eventually(lambda: node.value("SELECT k FROM small")) == 1
