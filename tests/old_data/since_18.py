"""The objects that format 18 has added, the work that a8b54d98 was killed in, and what both must then answer.

The archive of format 18 was made from it, so it must not change.
"""

import contextlib
from collections.abc import Iterator, Sequence

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.cluster import Node

STATEMENTS = [
    "CREATE ROLE {s}_team",
    "CREATE USER {s}_member PASSWORD 'member-secret'",
    "CREATE USER {s}_guest PASSWORD 'guest-secret'",
    "GRANT {s}_team TO {s}_member",
    "ALTER ROLE {s}_team SET trefoil.max_running_queries = 8",
    "CREATE SCHEMA {s}_work",
    "GRANT CREATE ON SCHEMA {s}_work TO {s}_team",
    "ALTER DEFAULT PRIVILEGES FOR ROLE {s}_team IN SCHEMA {s}_work GRANT SELECT ON TABLES TO {s}_guest",
    "SET ROLE {s}_team; CREATE TABLE {s}_work.parts (serial text, site text, price integer, PRIMARY KEY (serial, site))",
    "INSERT INTO {s}_work.parts VALUES ('a', 'north', 10), ('b', 'south', 20), ('c', 'north', 30)",
    "SET ROLE {s}_team; CREATE VIEW {s}_work.worth AS SELECT sum(price) AS worth FROM {s}_work.parts",
    "REVOKE SELECT ON {s}_work.parts FROM {s}_guest",
    "GRANT SELECT (serial, site) ON {s}_work.parts TO {s}_guest",
    "CREATE POLICY north ON {s}_work.parts FOR SELECT TO {s}_guest USING (site = 'north')",
    "ALTER TABLE {s}_work.parts ENABLE ROW LEVEL SECURITY",
    "CREATE TABLE {s}_work.wind (time timestamptz, mast integer, speed float8, PRIMARY KEY (time, mast)) WITH (shards = 2)",
    """CREATE MATERIALIZED VIEW {s}_work.daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time) AS day, mast, count(*) AS n, sum(speed) AS speed FROM {s}_work.wind GROUP BY 1, 2""",
    """INSERT INTO {s}_work.wind SELECT timestamptz '2020-01-01Z' + h * interval '1 hour', m, h
        FROM generate_series(0, 47) a(h), generate_series(1, 4) b(m)""",
    """SELECT add_continuous_aggregate_policy('{s}_work.daily', start_offset => INTERVAL '3 days', end_offset => NULL,
        schedule_interval => INTERVAL '1 hour')""",
]
#: It leaves the first day's buckets kept.
THINNING = "DELETE FROM {s}_work.wind WHERE time < '2020-01-01 12:00Z'"

ANSWERS = {
    "SELECT tableowner::text FROM pg_tables WHERE schemaname = '{s}_work' AND tablename = 'parts'": "{s}_team",
    "SELECT count(*) FROM {s}_work.wind": "144",
    "SELECT concat_ws('|', count(*), sum(n), sum(speed)) FROM {s}_work.daily": "8|192|4512",
}

_ROWS = "SELECT timestamptz '2026-03-01Z' + n * interval '1 minute', n % 8 + {}, {} FROM generate_series(1, 3000) a(n)"


def create(nodes: Sequence[Node], schema: str, statements: Sequence[str] = (*STATEMENTS, THINNING)) -> None:
    """Sends the statements through these nodes in turn."""
    for number, statement in enumerate(statements):
        nodes[number % len(nodes)].sql(statement.format(s=schema))


def assert_whole(node: Node | Cluster, schema: str) -> None:
    for query, value in ANSWERS.items():
        assert (found := str(node.value(query.format(s=schema)))) == value.format(s=schema), (query, found)
    with node.connect(user=f"{schema}_member", password="member-secret") as member:
        assert member.execute(f"SELECT sum(price) FROM {schema}_work.parts").fetchall() == [(60,)]
        member.execute(f"BEGIN; SET LOCAL ROLE {schema}_team; CREATE TABLE {schema}_work.new (k integer); ROLLBACK")
    with node.connect(user=f"{schema}_guest", password="guest-secret") as guest:
        assert guest.execute(f"SELECT serial FROM {schema}_work.parts ORDER BY 1").fetchall() == [("a",), ("c",)]
        assert guest.execute(f"SELECT count(*) FROM {schema}_work.worth").fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            guest.execute(f"SELECT price FROM {schema}_work.parts")


def assert_trash_comes_back(cluster: Cluster, schema: str) -> None:
    """That of `objects`. Since format 18, a longer retention brings expired windows back by itself."""
    cluster.sql(f"RESTORE TABLE {schema}.swapped AS {schema}.earlier")
    assert cluster.value(f"TABLE {schema}.earlier") == 1
    cluster.sql(f"ALTER TABLE {schema}.power RESET (retention)")
    cluster.sql(f"DELETE FROM {schema}.power WHERE time < '1971-01-01 00:10Z'")
    raw = cluster.sql(f"SELECT count(*), sum(kw) FROM {schema}.power WHERE time < '2000-01-01'")
    assert raw == [(700, 64350)]
    assert cluster.sql(f"SELECT sum(n), sum(kw) FROM {schema}.hourly WHERE hour < '2000-01-01'") == raw


@contextlib.contextmanager
def in_the_middle_of_work(cluster: Cluster) -> Iterator[None]:
    """While the block runs, a commit over many partitions is only in their logs, and two transactions are open."""
    cluster.sql("CREATE TABLE busy (time timestamptz, k integer, v integer, PRIMARY KEY (time, k)) WITH (shards = 2)")
    cluster.sql(f"INSERT INTO busy {_ROWS.format(0, 1)}")
    with contextlib.ExitStack() as stack:
        flushed, logged = (stack.enter_context(contextlib.closing(node.connect())) for node in cluster.nodes[:2])
        flushed.execute("CREATE TEMPORARY TABLE fleeting AS SELECT 1 AS k")
        flushed.execute("BEGIN; CREATE TABLE never AS SELECT 1 AS k; UPDATE busy SET v = 100 WHERE k = 0")
        assert flushed.execute("SELECT max(v) FROM busy").fetchall() == [(100,)]
        cluster.sql("CHECKPOINT")
        logged.execute("BEGIN; DELETE FROM busy WHERE k = 1")
        assert logged.execute("SELECT count(*) FROM busy").fetchall() == [(2625,)]
        for node in cluster.nodes:
            (node.data / "apply-delay").write_text("60000")
            stack.callback((node.data / "apply-delay").unlink)
        wait_until(lambda: all("apply-delay" in node.log() for node in cluster.nodes), "applying is held up")
        cluster.sql(f"INSERT INTO busy {_ROWS.format(8, 2)}")
        yield


def assert_work_has_ended(cluster: Cluster) -> None:
    assert cluster.sql("SELECT v, count(*) FROM busy GROUP BY 1 ORDER BY 1") == [(1, 3000), (2, 3000)]
    assert not cluster.sql("SELECT 1 FROM pg_class WHERE relname IN ('never', 'fleeting')")
