"""The series of old partitions, and the marks on replaced rows, do not add up beyond a node's --memory."""

import contextlib
import itertools
import re
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import eventually, wait_until
from harness.container import MEMORY, MIB, status_bytes
from harness.fsync import Fsyncs

KEY = "time timestamptz, k int, PRIMARY KEY (time, k)"
DAYS, SERIES = 10, 30_000


def restart(node, *arguments, env=None):
    node.kill()
    node.start("--config", node.dir / "config.toml", "--memory", MEMORY, *arguments, env=env)


def with_many_series(up, days=DAYS, series=SERIES):
    """A node with partitions whose series take 1.2 GB in all."""
    cluster = up(1, memory="8GiB")
    node = cluster.node(1)
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    for day in range(1, days + 1):
        node.sql(f"INSERT INTO t SELECT '2026-06-{day:02}', lpad(g::text, 2000) FROM generate_series(1, {series}) g")
    node.sql("CHECKPOINT")
    return cluster


def check_peak(cluster, limit=512 * MIB):
    peak = eventually(lambda: cluster.value("SELECT peak_memory_bytes FROM system.nodes"))
    print(f"peak: {peak // MIB} MiB")
    assert peak <= limit, f"{peak // MIB} MiB"


def late_rows(days):
    return "INSERT INTO t VALUES " + ", ".join(f"('2026-06-{day:02} 00:01', '{1:2000}')" for day in days)


def idle_cursor(cluster, day, stack, column="k"):
    """A connection whose cursor `c` has given its first row, and that row."""
    query = f"SELECT {column} FROM t WHERE time >= '2026-06-{day:02}' AND time < '2026-06-{day + 1:02}'"
    # Attempts that are refused must not use up the node's connections.
    with contextlib.ExitStack() as attempt:
        connection = attempt.enter_context(cluster.connect())
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        row = connection.execute("FETCH 1 FROM c").fetchall()
        stack.enter_context(attempt.pop_all())
    return connection, row


def test_the_rows_that_idle_cursors_have_read_ahead_are_counted(up):
    cluster = with_many_series(up, days=1)
    node = cluster.node(1)

    def uncounted():
        with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/metrics") as reply:
            live = re.search(r'heap_bytes\{state="live"\} (\d+)', reply.read().decode())[1]
        return int(live) - node.value("SELECT used_bytes FROM system.memory WHERE share = 'queries'")

    before = uncounted()
    with contextlib.ExitStack() as stack:
        # Each has 60 MB to read, and gives its first row only when it has read ahead as far as it may.
        for _ in range(16):
            eventually(lambda: idle_cursor(cluster, 1, stack))
        assert uncounted() - before < 16 * 8 * MIB
    keys = cluster.sql("SELECT k FROM t")
    assert sorted(int(key) for (key,) in keys) == list(range(1, SERIES + 1))


@pytest.mark.peak_memory
def test_late_rows_for_many_partitions_with_many_series_stay_within_the_budget(up):
    cluster = with_many_series(up)
    restart(cluster.node(1))
    for day in range(1, DAYS + 1):
        eventually(lambda: cluster.sql(late_rows([day])))
        eventually(lambda: cluster.sql("CHECKPOINT"))
        check_peak(cluster)
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == DAYS * (SERIES + 1)


@pytest.mark.peak_memory
def test_late_rows_and_deletions_for_all_of_them_at_once_are_replayed_a_few_at_a_time(up):
    days, series = 30, 10_000
    cluster = with_many_series(up, days, series)
    cluster.sql(f"DELETE FROM t WHERE k = '{2:2000}'")
    cluster.sql(late_rows(range(1, days + 1)))
    restart(cluster.node(1))
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == days * series
    eventually(lambda: cluster.sql(f"DELETE FROM t WHERE k = '{3:2000}'"))
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == days * (series - 1)
    # It takes about 430 MiB, and over 800 without eviction. How soon the allocator gives memory back varies with the host's load.
    check_peak(cluster, 600 * MIB)


def write_two_days_while_a_flush_hangs(cluster, fsyncs):
    """Checks that every row is applied, and says whether both writes were saved before the flush went on."""
    rows, series = 1_000_000, 28_000
    cluster.sql("CREATE TABLE t (time timestamptz, k text, v float8, PRIMARY KEY (time, k)) WITH (shards = 1)")
    for day in 1, 2:
        cluster.sql(f"INSERT INTO t SELECT '2026-06-0{day}', lpad(g::text, 2000) FROM generate_series(1, {series}) g")
    cluster.sql("CHECKPOINT")
    # There is room for the series of one day, and one turn at large writes.
    restart(cluster.node(1), "--buffer", "1MiB", env=fsyncs.env)

    def write(day):
        select = f"SELECT timestamptz '2026-06-0{day}' + g * interval '1 ms', '', random() FROM generate_series(1, {rows}) g"
        eventually(lambda: cluster.sql(f"INSERT INTO t {select}"))

    with ThreadPoolExecutor(1) as thread, fsyncs.hanging("*.segment") as calls:
        write(1)
        wait_until(calls, "the first day's flush hangs")
        # If its first part fills the buffer before its second is logged, it can be saved only once flushes go on.
        second = thread.submit(write, 2)
        were_both_saved = not wait([second], timeout=30).not_done
        # The first has a second to catch up before it is evicted.
        time.sleep(3)
    second.result()
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == 2 * (series + rows)
    return were_both_saved


def test_a_replica_that_is_evicted_in_the_middle_of_a_large_write_lets_another_apply_its_own(up, tmp_path):
    fsyncs = Fsyncs(tmp_path)
    rounds = (write_two_days_while_a_flush_hangs(up(1, memory="8GiB"), fsyncs) for _ in range(8))
    assert any(rounds), "the second write was never saved while the first was being applied"


@pytest.mark.peak_memory
def test_a_scan_of_many_partitions_with_many_series_stays_within_the_budget(up):
    cluster = with_many_series(up)
    restart(cluster.node(1))
    for _ in range(5):
        rows = eventually(lambda: cluster.sql("SELECT time, k FROM t WHERE k LIKE '%12345'"))
        assert sorted((row.time.day, row.k) for row in rows) == [(day, f"{12345:2000}") for day in range(1, DAYS + 1)]
        check_peak(cluster)


def test_idle_cursors_do_not_keep_the_series_of_partitions_that_were_being_written(up):
    days, rows = 4, 4_000_000
    cluster = with_many_series(up, days)
    # Too many for a cursor to read ahead, so its scan cannot end.
    for day in range(1, days + 1):
        cluster.sql(f"INSERT INTO t SELECT timestamptz '2026-06-{day:02} 01:00' + g * interval '1 ms', 'short' FROM generate_series(1, {rows}) g")
    cluster.sql("CHECKPOINT")
    restart(cluster.node(1))

    def opened(day, stack):
        # A node that has just loaded series may be near its budget for a moment.
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            cluster.sql(f"SELECT time FROM t WHERE time = '2026-06-{day:02} 00:01'")
            return idle_cursor(cluster, day, stack, "time" if day > 1 else "right(k, 5)")

    with contextlib.ExitStack() as stack:
        cursors = []
        for day in range(1, days + 1):
            eventually(lambda: cluster.sql(late_rows([day])))
            cursors.append(wait_until(lambda: opened(day, stack), "there is room for a cursor"))
        # It takes about 215 MiB, and 345 or more with the series of all the days.
        wait_until(lambda: status_bytes(cluster.node(1), "RssAnon") < 280 * MIB, "the node has let go of the series")
        print(f"held: {status_bytes(cluster.node(1), 'RssAnon') // MIB} MiB")
        # The first goes on, though its replica has long been dormant.
        (connection, _), *others = cursors
        for other, _ in others:
            other.execute("CLOSE c")
        connection.execute(f"MOVE {SERIES + rows - 1000} IN c")
        last = [tag for [tag] in connection.execute("FETCH ALL FROM c")]
    assert len(last) == 1000 and set(last) <= {"short", *(f"{k:5}" for k in range(1, SERIES + 1))}


def test_a_partition_cannot_outgrow_the_room_for_series_by_resting_in_between(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    # Each step's series take 50 MB, of 180 MB.
    with pytest.raises(psycopg.Error, match="no room for more series"):
        for step in range(6):
            eventually(lambda: cluster.sql(f"INSERT INTO t SELECT '2026-06-01', lpad((g * 10 + {step})::text, 4000) FROM generate_series(1, 6000) g"))
            eventually(lambda: cluster.sql("CHECKPOINT"))
            restart(cluster.node(1))


@pytest.mark.peak_memory
def test_overwriting_a_wide_table_stays_within_the_budget(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql(f"CREATE TABLE t ({KEY}, {', '.join(f'v{n} float8' for n in range(254))}) WITH (on_duplicate = 'replace')")
    for version in range(12):
        rows = f"SELECT timestamptz '2026-06-01' + g * interval '1 ms', 0, {version} FROM generate_series(1, 160000) g"
        # It may be held back, and refused half way.
        with contextlib.suppress(psycopg.OperationalError):
            cluster.sql(f"INSERT INTO t (time, k, v253) {rows}")
        check_peak(cluster)


@pytest.mark.peak_memory
@pytest.mark.parametrize("filled, rows, versions, days", [(1, 160_000, 3, 1), (254, 4000, 2, 40)], ids=["one column", "all columns on many days"])
def test_small_overwrites_of_a_wide_table_are_all_saved_within_the_budget(up, filled, rows, versions, days):
    cluster = up(1, memory=MEMORY)
    columns = [f"v{n}" for n in range(254)]
    cluster.sql(f"CREATE TABLE t ({KEY}, {', '.join(f'{name} float8' for name in columns)}) WITH (on_duplicate = 'replace')")
    for version in range(versions):
        # Each statement is small, so that the peak is that of the replaced rows and not of one load.
        for day, first in itertools.product(range(days), range(0, rows, 4000)):
            at = f"timestamptz '2026-06-01' - interval '{day} days' + g * interval '1 ms'"
            select = f"SELECT {at}, 0{f', {version}' * filled} FROM generate_series({first + 1}, {first + 4000}) g"
            eventually(lambda: cluster.sql(f"INSERT INTO t (time, k, {', '.join(columns[-filled:])}) {select}"))
        check_peak(cluster)
    totals = eventually(lambda: cluster.sql("SELECT count(*), sum(v253), min(v253) FROM t"))
    assert tuple(totals[0]) == (rows * days, rows * days * (versions - 1), versions - 1)


def test_series_that_fill_a_node_are_not_refused_when_the_next_window_opens(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")

    def write(day, batch):
        cluster.sql(f"INSERT INTO t SELECT '2026-06-{day:02}', lpad(g::text, 2000) FROM generate_series({batch * 2000}, {batch * 2000 + 1999}) g")

    with pytest.raises(psycopg.errors.OutOfMemory, match="room for more series"):
        for batches in range(100):
            write(1, batches)
    assert batches > 10
    for batch in range(batches):
        write(2, batch)
    assert cluster.value("SELECT count(*) FROM t") == 2 * batches * 2000
