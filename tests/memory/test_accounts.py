"""What grows with clients, partitions or definitions takes its room first. The work is done, within the node's memory."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import metrics, wait_until
from harness.container import MEMORY, MIB, check_peaks, contained

pytestmark = pytest.mark.peak_memory


def at_once(clients, work):
    with ThreadPoolExecutor(clients) as threads:
        return list(threads.map(work, range(clients)))


def in_a_crowd(query):
    """Also tries again if other queries hold the memory for its last step, which is a known issue. Any other `53200` fails."""

    def attempt():
        try:
            return [query()]
        except psycopg.errors.OutOfMemory as error:
            if not str(error).startswith("FinalHashAggregateStream"):
                raise

    return wait_until(attempt, "the query has memory for its last step")[0]


def live_bytes(node):
    return metrics.total([node], "heap_bytes", state="live")


@pytest.mark.parametrize("tenant", ["known", "new"])
def test_many_transactions_read_their_one_new_row_in_a_table_of_many_keys(up, tenant):
    """A new tenant is a new value of a tag that has few, for which each branch needs its own copy of the keys."""
    with contained(up(1, memory=MEMORY)) as cluster:
        node = cluster.node(1)
        node.sql("CREATE TABLE t (tenant text, k text, n int, PRIMARY KEY (tenant, k))")
        for first in range(0, 300_000, 100_000):
            node.sql(f"INSERT INTO t SELECT 'known', 'order-' || n, 0 FROM generate_series({first}, {first + 99_999}) n")

        def work(client):
            name = "known" if tenant == "known" else f"tenant {client}"
            with node.connect() as db, db.transaction():
                db.execute(f"INSERT INTO t VALUES ('{name}', 'new {client}', {client})")
                return db.execute(f"SELECT n FROM t WHERE k = 'new {client}'").fetchall()

        assert at_once(30, work) == [[(client,)] for client in range(30)]
        assert node.value("SELECT count(*) FROM t") == 300_030
    check_peaks(cluster)


def test_a_transaction_counts_its_load_of_more_than_the_nodes_memory(up):
    with contained(up(1, memory=MEMORY)) as cluster, cluster.node(1).connect() as db:
        db.execute("CREATE TABLE t (time timestamptz, k int, note text, PRIMARY KEY (time, k)) WITH (time_window = '1 day', shards = 8)")
        db.execute("BEGIN")
        for day in range(10):
            db.execute(f"""INSERT INTO t SELECT to_timestamp({day} * 86400 + n / 100), n % 100, repeat('x', 1000) || n
                           FROM generate_series(1, 60000) n""")
        assert db.execute("SELECT count(*), sum(length(note)) > 6e8 FROM t").fetchall() == [(600_000, True)]
    check_peaks(cluster)


def test_a_burst_of_aggregates_with_many_groups_waits_for_room_for_its_cells(up):
    with contained(up(1, memory=MEMORY, threads=2)) as cluster:
        node = cluster.node(1)
        node.sql("CREATE TABLE r (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (time_window = '1 day', shards = 2)")
        node.sql("INSERT INTO r SELECT to_timestamp(n / 200 * 100), n % 200, n % 97 FROM generate_series(0, 159999) n; CHECKPOINT")

        def count(client):
            means = f"SELECT k, time_bucket('200 s', time), avg(v * 1.{client}) AS a, max(v) AS m, stddev(v) AS s FROM r GROUP BY 1, 2"
            return in_a_crowd(lambda: node.value(f"SELECT count(*) FROM ({means}) x WHERE a + m + s >= 0"))

        assert at_once(100, count) == [80_000] * 100
    check_peaks(cluster)


def test_rankings_of_old_windows_hold_no_loan_while_they_wait_for_cells(up):
    node = up(1, memory="6GiB", threads=2).node(1)
    node.sql("CREATE TABLE r (time timestamptz, k text, v float8, PRIMARY KEY (time, k)) WITH (time_window = '1 day', shards = 1)")
    for day in range(64):
        node.sql(f"INSERT INTO r SELECT to_timestamp({day} * 86400), repeat('k', 100) || n, n FROM generate_series(1, 50000) n")
    node.sql("CHECKPOINT")
    node.kill(signal.SIGTERM)
    node.configure(memory=MEMORY, query_memory=None)
    node.start()

    def best(client):
        days = f"time >= to_timestamp({client * 4} * 86400) AND time < to_timestamp({client * 4 + 4} * 86400)"
        return in_a_crowd(lambda: node.sql(f"SELECT avg(v), max(v), min(v) FROM r WHERE {days} GROUP BY k ORDER BY 1 DESC LIMIT 1"))

    assert at_once(16, best) == [[(50_000,) * 3]] * 16


def test_revoking_users_one_by_one_takes_memory_only_for_what_is_revoked(up):
    node = up(1, memory=MEMORY).node(1)
    users, columns = [f"customer_{it}" for it in range(150)], [f"sensor_{it}" for it in range(400)]
    node.sql(";".join(f"CREATE USER {it}" for it in users))
    node.sql(f"CREATE TABLE r (k int PRIMARY KEY, price int, {', '.join(it + ' int' for it in columns)})")
    node.sql(f"GRANT SELECT (k, {', '.join(columns)}) ON r TO {', '.join(users)}")
    for user in users[:60]:
        node.sql(f"REVOKE ALL ON r FROM {user}")
    wait_until(lambda: live_bytes(node) < 60 * MIB, "the heap is small")


def test_workers_are_not_sent_the_columns_of_dropped_tables(up):
    with contained(up(1, memory=MEMORY)) as cluster:
        node = cluster.node(1)
        node.sql("CREATE TABLE assets (turbine text)")
        columns = ", ".join(f"temperature_of_the_gearbox_bearing_in_celsius_on_channel_{it} float8" for it in range(1500))
        with node.connect() as db:
            for _ in range(250):
                db.execute(f"CREATE TABLE staging (k int PRIMARY KEY, {columns})")
                db.execute("DROP TABLE staging")
        listed = at_once(16, lambda _: node.sql("SELECT relname FROM pg_class WHERE relname IN ('assets', 'staging')"))
        assert listed == [[("assets",)]] * 16
    check_peaks(cluster)
