"""Times rows that come in awkward shapes and orders, on three nodes of its own, and checks them. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests target/venv/bin/python -m measure.shapes [PATTERN]

Each shape is one site's readings, sent through Flight SQL and timed until CHECKPOINT has returned. CPU is that of the nodes.
"""

import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from harness import ports
from harness.cluster import Cluster
from measure.ways import SENSORS, TURBINES, Ways, generate

SECOND, SECONDS = TURBINES * SENSORS, 120

#: Its name, the statements that come before the timing, and those that are timed.
Shape = tuple[str, list[pa.Table], list[pa.Table]]


def cut(rows: pa.Table, size: int) -> list[pa.Table]:
    return [rows.slice(at, size) for at in range(0, rows.num_rows, size)]


def with_values(rows: pa.Table, values: np.ndarray) -> pa.Table:
    return rows.set_column(rows.num_columns - 1, rows.column_names[-1], pa.array(values))


def shapes() -> Iterator[Shape]:
    random = np.random.default_rng(1)
    rows, wide = generate("narrow", SECONDS * SECOND), generate("wide", SECONDS * TURBINES)
    seconds, bulk = cut(rows, SECOND), cut(rows, 30 * SECOND)
    yield "a second at a time", [], seconds
    yield "in another order each time", [], [it.take(random.permutation(SECOND)) for it in seconds]
    longer = cut(generate("narrow", 5 * SECONDS * SECOND), 10 * SECOND)
    yield "sparse: a tenth of the series", [], [it.filter(random.random(it.num_rows) < 0.1) for it in longer]
    yield "late: the seconds in any order", [], [seconds[at] for at in random.permutation(SECONDS)]
    yield "64 bits", [], cut(with_values(rows, random.normal(0, 1, rows.num_rows)), SECOND)
    own_times = pc.add(rows["time"], pa.array(random.integers(0, 10**6, rows.num_rows), pa.duration("us")))
    yield "a time of its own in each row", [], cut(rows.set_column(0, "time", own_times), SECOND)
    yield "a turbine at a time", [], cut(rows.slice(0, 10 * SECOND), SENSORS)
    yield "wide", [], cut(wide, TURBINES)
    halves = [wide.select(range(65)), wide.select([*range(5), *range(65, 125)])]
    yield "partial: wide rows in two halves", [], [it for pair in zip(*(cut(it, TURBINES) for it in halves)) for it in pair]
    yield "bulk", [], bulk
    yield "bulk, series by series", [], [it.sort_by([("turbine", "ascending"), ("sensor", "ascending")]) for it in bulk]
    yield "bulk corrections", bulk, cut(with_values(rows, np.round(rows["value"].to_numpy() + 1, 2) + 0.0), 30 * SECOND)


def measure(ways: Ways, before: list[pa.Table], statements: list[pa.Table]) -> float:
    """The CPU for each row that is sent, in nanoseconds."""
    sent = pa.concat_tables(statements, promote_options="default")

    def send(some: list[pa.Table]) -> None:
        for rows in some:
            ways.ingest(rows)
        ways.postgres.execute("CHECKPOINT")

    ways.create("written", sent)
    send(before or [statements[0].slice(0, 1)])
    cpu, _ = ways.timed(lambda: send(statements))
    last = sent.column_names[-1]
    found = ways.postgres.execute(f"SELECT count({last}), max({last}), sum({last}) FROM written").fetchone()
    assert found[:2] == (pc.count(sent[last]).as_py(), pc.max(sent[last]).as_py()), found
    assert np.isclose(found[2], pc.sum(sent[last]).as_py(), rtol=1e-9), found
    return 1e9 * cpu / sent.num_rows


def main() -> None:
    is_wanted = re.compile("".join(sys.argv[1:2])).search
    with tempfile.TemporaryDirectory() as folder, ports.claim() as port:
        cluster = Cluster(Path(folder), port, 3, threads=3, memory="3GiB")
        try:
            ways = Ways(cluster.start())
            print(f"{'shape':42}{'CPU ns a row':>14}")
            for name, before, statements in shapes():
                if is_wanted(name):
                    print(f"{name:42}{measure(ways, before, statements):14.0f}", flush=True)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
