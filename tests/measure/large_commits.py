"""Times panels and live writes beside large commits to their partition, on three nodes of its own. Not a test.

TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests target/venv/bin/python -m measure.large_commits [MILLIONS_OF_ROWS]
"""

import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ports
from harness.cluster import Cluster

SERIES = 10_000
ROWS = 1_000_000 * int("".join(sys.argv[1:2]) or 10)
SECONDS = ROWS // SERIES

CREATE = """CREATE TABLE t (time timestamptz, turbine int, sensor int, v float8, PRIMARY KEY (time, turbine, sensor))
    WITH (shards = 1, time_window = '1 day')"""
PANEL = "SELECT count(*), max(v) FROM t WHERE time >= '2026-03-01 20:00Z'"
LIVE = f"""INSERT INTO t SELECT '2026-03-01 20:00Z'::timestamptz + %s * interval '1 ms', g / 100, g %% 100, 1
    FROM generate_series(0, {SERIES - 1}) g"""


def insert(second: str, series: str) -> str:
    return f"""INSERT INTO t SELECT to_timestamp(1772323200 + {second}), {series} / 100, {series} % 100, g % 977 / 4.0
        FROM generate_series(0::bigint, {ROWS - 1}) g"""


SHUFFLED = f"(g * 7368787 % {ROWS})"
LOADS = {
    "by time": insert(f"g / {SERIES}", f"g % {SERIES}"),
    "by series": insert(f"g % {SECONDS}", f"g / {SECONDS}"),
    "shuffled": insert(f"{SHUFFLED} / {SERIES}", f"{SHUFFLED} % {SERIES}"),
}
UPDATE = "UPDATE t SET v = v + 1 WHERE time < '2026-03-01 20:00Z'"


def longest_wait(cluster: Cluster, statement: str, pause: float, done: threading.Event) -> float:
    """Runs a statement again and again, on the second node."""
    longest = 0.0
    with cluster.node(2).connect() as connection:
        while not done.wait(pause):
            began = time.monotonic()
            connection.execute(statement, [int(began * 1000) % 3_600_000] if "%s" in statement else None)
            longest = max(longest, time.monotonic() - began)
    return longest


def measure(cluster: Cluster, name: str, statement: str) -> None:
    done = threading.Event()
    with ThreadPoolExecutor() as threads, cluster.node(1).connect() as connection:
        panel = threads.submit(longest_wait, cluster, PANEL, 0.02, done)
        write = threads.submit(longest_wait, cluster, LIVE, 0.5, done)
        try:
            connection.execute("SET statement_timeout = 0")
            began = time.monotonic()
            connection.execute(statement)
            took = time.monotonic() - began
            assert connection.execute("SELECT count(*) FROM t WHERE time < '2026-03-01 20:00Z'").fetchone() == (ROWS,)
            time.sleep(2)
        finally:
            done.set()
        print(f"{name:28}{took:12.2f}{panel.result():16.2f}{write.result():16.2f}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, ports.claim() as port:
        cluster = Cluster(Path(folder), port, 3, threads=3, memory="6GiB")
        try:
            cluster.start()
            print(f"{'seconds':28}{'statement':>12}{'longest panel':>16}{'longest write':>16}")
            for name, statement in LOADS.items():
                cluster.sql(f"DROP TABLE IF EXISTS t; {CREATE}")
                cluster.sql(LIVE, [0])
                measure(cluster, name, statement)
            measure(cluster, "an UPDATE of all those", UPDATE)
            cluster.verify()
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
