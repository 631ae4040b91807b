"""A load over many partitions passes through a node's memtables, which together keep to its memory."""

import contextlib
import io
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.csv
import pytest

from harness import releases, wait_until
from harness.container import MEMORY, MIB, Killed, check_peaks, contained

pytestmark = pytest.mark.peak_memory

DAYS, ROWS = 30, 26_000
EVENTS = """CREATE TABLE events (time timestamptz, turbine int, note text, PRIMARY KEY (time, turbine))
    WITH (time_window = '1 day', shards = 16)"""
APPLIED = "SELECT sum(rows) FROM system.replicas WHERE table_name = 'events'"
BUFFERED = "SELECT used_bytes FROM system.memory WHERE share = 'buffers' AND cache IS NULL"


def copy_days(node, table, days, columns):
    """One COPY, with the same columns for each day after a time that rises by a second for each thousand rows."""
    with node.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as stream:
        for day in days:
            seconds = day * 86_400 + np.arange(len(columns["turbine"])) // 1000
            text, times = io.BytesIO(), np.datetime64("2025-01-01", "us") + seconds.astype("timedelta64[s]")
            pyarrow.csv.write_csv(pa.table({"time": times} | columns), text, pyarrow.csv.WriteOptions(include_header=False))
            stream.write(text.getvalue())


def copy_notes(node):
    """It gives each of 480 partitions 1.6 MB, which is too little to be prepared or to wait for a turn."""
    notes = [f"{row} " + "gearbox oil is warm " * 50 for row in range(ROWS)]
    copy_days(node, "events", range(DAYS), {"turbine": np.arange(ROWS) % 1000, "note": notes})


def test_one_copy_of_more_than_a_nodes_memory_waits_for_flushes_and_is_then_read_at_once(unstarted, fsyncs):
    with contained(unstarted(1, memory=MEMORY).start(fsyncs.env)) as cluster:
        node = cluster.node(1)
        node.sql(f"{EVENTS}; CREATE TABLE other (time timestamptz PRIMARY KEY) WITH (shards = 1)")
        copy_notes(node)
        with fsyncs.hanging("*.segment") as hung:
            wait_until(hung, "a flush hangs")
            wait_until(lambda: node.value(BUFFERED) > 110 * MIB, "the memtables have taken twice their share")
            node.sql("INSERT INTO other VALUES ('2025-01-01')")
            assert node.value("SELECT count(*) FROM other") == 1
        # Each of these begins while other partitions' rows are in the memtables.
        with ThreadPoolExecutor(8) as threads:
            counts = []
            for eighth in range(8):
                wait_until(lambda goal=eighth * DAYS * ROWS // 8: node.value(APPLIED) >= goal, "more are applied")
                counts.append(threads.submit(node.value, "SELECT count(*) FROM events"))
        assert [count.result() for count in counts] == [DAYS * ROWS] * 8
    check_peaks(cluster)


def test_a_node_starts_on_a_folder_whose_last_commit_ended_the_previous_release(up):
    with releases.previous():
        cluster = up(1, memory=MEMORY)
    node = cluster.node(1)
    node.sql(EVENTS)
    with pytest.raises(Killed), contained(cluster, 600 * MIB):
        with contextlib.suppress(psycopg.OperationalError):
            copy_notes(node)
        wait_until(lambda: not node.is_running(), "it has been killed")
    with contained(cluster):
        node.start()
        wait_until(lambda: node.value("SELECT count(*) FROM events") == DAYS * ROWS, "it has applied the commit", 300)
    check_peaks(cluster)


def test_small_copies_of_wide_rows_over_many_partitions_leave_little_in_each(small):
    """Their rows are packed, and a replica that is written once never packs again."""
    names, random = [f"s{number}" for number in range(500)], np.random.default_rng(1)
    small.sql(f"""CREATE TABLE wide (time timestamptz, turbine int, {" float8, ".join(names)} float8,
        PRIMARY KEY (time, turbine)) WITH (time_window = '1 day', shards = 8)""")
    columns = {"turbine": np.arange(2000) % 1000} | {name: random.integers(1 << 52, size=2000) for name in names}
    for day in range(60):
        copy_days(small.node(1), "wide", [day], columns)
    assert small.value("SELECT count(*) FROM wide") == 60 * 2000
    # The peak counts up to 150 MiB of the program's own pages, beside about 350 of memory.
    check_peaks(small, 640 * MIB)
