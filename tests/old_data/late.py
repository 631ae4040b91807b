"""What 72c7a752 was sent after the backup, so that rows and definitions are only in its logs, and what they must answer.

The archives of format 17 and of the unfinished upgrade were made from it, so it must not change.
"""

import urllib.request
from contextlib import AbstractContextManager, nullcontext

import psycopg
import pytest

from harness import Cluster, wait_until

from . import objects

#: Each uses a field, a change or an entry that format 17 has added.
SINCE_17 = [
    "CREATE TABLE named (k integer, v integer, CONSTRAINT its_key PRIMARY KEY (k))",
    "INSERT INTO named VALUES (1, 10), (2, 20), (3, 30)",
    "BEGIN; ALTER TABLE named ADD COLUMN never text; ROLLBACK",
    "BEGIN; ALTER TABLE named ADD w bigint; UPDATE named SET w = v; ALTER TABLE named DROP v; COMMIT",
    "BEGIN; DELETE FROM named WHERE k = 2; INSERT INTO named VALUES (4, 40); COMMIT",
    "INSERT INTO named VALUES (1, 0), (5, 50) ON CONFLICT DO NOTHING",
    "CREATE TABLE ranged (time timestamptz, k integer, PRIMARY KEY (time, k)) WITH (shards = 1)",
    "INSERT INTO ranged SELECT timestamptz '2026-03-01Z' + n * interval '10 ms', 1 FROM generate_series(1, 120000) a(n)",
    "BEGIN; DELETE FROM ranged WHERE time > '2026-03-01 00:00:01Z'; COMMIT",
    "SET datestyle = 'ISO, DMY'; CREATE VIEW dated AS SELECT time_bucket('1 week', date '02/03/2026') AS week",
    "CREATE USER promoted PASSWORD 'promoted-secret' IN ROLE reader",
    "GRANT writer TO promoted",
]
ANSWERS_SINCE_17 = {
    "TABLE named ORDER BY k": [(1, 10), (3, 30), (4, 40), (5, 50)],
    "SELECT conname::text FROM pg_constraint WHERE conrelid = 'named'::regclass": [("its_key",)],
    "SELECT count(*) FROM ranged": [(100,)],
    "SELECT week::text FROM dated": [("2026-03-02",)],
    "SELECT count(*) FROM fed": [(1,)],
}
#: No node could save its copy of the catalog after these.
UNSAVED = [
    "CREATE VIEW unsaved AS SELECT count(*) AS n FROM logged.power",
    "CREATE USER unsaved PASSWORD 'unsaved-secret'",
    "GRANT SELECT ON unsaved TO unsaved",
    "COMMENT ON TABLE events IS 'only in the log'",
]


def create_since_17(cluster: Cluster) -> None:
    for statement in SINCE_17:
        cluster.sql(statement)
    url = f"http://127.0.0.1:{cluster.node(1).http_port}/api/v2/write?bucket=first&precision=s"
    urllib.request.urlopen(url, b"fed,tag=a value=1 1772323200").close()


def assert_has_since_17(cluster: Cluster) -> None:
    for query, rows in ANSWERS_SINCE_17.items():
        assert (found := cluster.sql(query)) == rows, (query, found)
    with cluster.connect(user="promoted", password="promoted-secret") as writer:
        writer.execute("INSERT INTO named VALUES (1, 0) ON CONFLICT DO NOTHING")


def create_and_kill(cluster: Cluster, during: AbstractContextManager[None] | None = None) -> None:
    """Makes every kind of object again, and then some changes that reach no file but the catalog's log."""
    objects.create(cluster.nodes, "logged")
    with during or nullcontext():
        _change_and_kill(cluster)


def _change_and_kill(cluster: Cluster) -> None:
    drafts = [node.data / "catalog.new" for node in cluster.nodes]

    def take_names() -> bool:
        for draft in drafts:
            if not draft.exists():
                draft.mkdir()
        return all(draft.is_dir() for draft in drafts)

    wait_until(take_names, "a folder is in the way of each node's next copy")
    for statement in UNSAVED:
        cluster.sql(statement)
    cluster.kill(cluster.nodes)
    for draft in drafts:
        draft.rmdir()
    files = [node.data / name for node in cluster.nodes for name in ("catalog", "hosted", "voter")]
    assert not any(b"unsaved" in file.read_bytes() for file in files if file.exists())


def assert_whole(cluster: Cluster) -> None:
    objects.assert_whole(cluster, "logged")
    assert cluster.value("TABLE unsaved") == 361
    assert cluster.value("SELECT obj_description('events'::regclass, 'pg_class')") == "only in the log"
    with cluster.connect(user="unsaved", password="unsaved-secret") as user:
        # No policy shows it any row.
        assert user.execute("TABLE unsaved").fetchall() == [(0,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            user.execute("TABLE events")
