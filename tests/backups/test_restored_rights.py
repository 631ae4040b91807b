"""A restore matches users by name, changes no rights of what was there, and leaves nothing if it fails."""

import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import releases
from harness.bucket import bucket
from harness.steps.backup import backup, restore
from harness.steps.users import refused


def run(cluster, role, statement):
    with cluster.connect() as db:
        db.execute(f"SET ROLE {role}")
        cursor = db.execute(statement)
        return cursor.description and cursor.fetchall()


def denies(cluster, role, *statements):
    for statement in statements:
        with refused("42501"):
            run(cluster, role, statement)


@pytest.fixture
def old(up, tmp_path):
    """`ada` owns the schema `work`, with a table and a view of `pay`, which she may no longer read. It is backed up."""
    cluster = up(1)
    for statement in [
        "CREATE ROLE analysts; ALTER ROLE analysts SET trefoil.max_statement_time = '77s'",
        "CREATE USER ada; CREATE USER bob IN ROLE analysts; CREATE SCHEMA work AUTHORIZATION ada",
        "CREATE TABLE pay AS SELECT 900 AS amount; GRANT SELECT ON pay TO ada",
        "SET ROLE ada; CREATE TABLE work.own AS SELECT 1 AS n; GRANT SELECT ON work.own TO analysts",
        "SET ROLE ada; CREATE VIEW work.mirror AS TABLE pay; GRANT SELECT ON work.mirror TO PUBLIC",
        "REVOKE ALL ON pay FROM ada; GRANT CREATE ON SCHEMA public TO PUBLIC",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
    ]:
        cluster.sql(statement)
    backup(cluster, tmp_path / "place")
    return cluster


def test_users_and_teams_that_were_made_beforehand_get_their_namesakes_rights(old, node, tmp_path):
    node.sql("CREATE USER ada; CREATE ROLE analysts")
    restore(node, tmp_path / "place")
    run(node, "ada", "UPDATE work.own SET n = 2; CREATE TABLE work.more (n int)")
    assert run(node, "bob", "TABLE work.own") == [(2,)]
    bob = "SELECT granted, max_statement_ms FROM system.users WHERE user_name = 'bob'"
    assert node.sql(bob) == old.sql(bob)
    denies(node, "bob", "TABLE work.mirror")
    node.sql("GRANT SELECT ON pay TO ada")
    assert run(node, "bob", "TABLE work.mirror") == [(900,)]


def test_a_used_cluster_keeps_its_rights_and_is_told(old, node, tmp_path):
    node.sql("CREATE ROLE analysts; CREATE SCHEMA work; CREATE TABLE work.payroll (n int)")
    node.sql("GRANT SELECT ON work.payroll TO analysts")
    said = restore(node, tmp_path / "place").stdout
    node.sql("CREATE TABLE later (n int)")
    denies(node, "ada", "DROP TABLE work.payroll", "TABLE later", "CREATE TABLE hers (n int)")
    denies(node, "bob", "TABLE work.payroll")
    for told in 'schema "work" keeps', 'schema "public" keeps', "the database keeps", '"bob" is no member of "analysts"':
        assert told in said


def test_a_dropped_user_comes_back_announced_and_without_its_connections(node, tmp_path):
    node.sql("CREATE USER eve PASSWORD 'a long phrase' IN ROLE reader")
    backup(node, tmp_path / "place")
    with node.connect(user="eve", password="a long phrase") as eve:
        node.sql("DROP USER eve")
        said = restore(node, tmp_path / "place").stdout
        assert '"eve" is brought back, with the password' in said and "token" in said
        with pytest.raises(psycopg.OperationalError):
            eve.execute("SELECT count(*) FROM system.users")
    node.connect(user="eve", password="a long phrase").close()


def test_a_dropped_user_comes_back_without_what_it_or_its_team_has_gained_since(node, tmp_path):
    node.sql("CREATE ROLE ops; CREATE USER ada IN ROLE ops; CREATE TABLE pay AS SELECT 1 AS n; GRANT SELECT ON pay TO ada")
    backup(node, tmp_path / "place")
    node.sql("CREATE TABLE later (n int); GRANT ALL ON later TO ada; DROP USER ada; GRANT admin TO ops; DROP TABLE pay")
    restore(node, tmp_path / "place")
    assert run(node, "ada", "TABLE pay") == [(1,)]
    denies(node, "ada", "TABLE later", "CREATE USER eve")


def test_a_restore_that_fails_at_its_end_leaves_no_schema_user_or_right(unstarted, tmp_path):
    cluster, place = unstarted(nodes=1).start(env={"NO_PROXY": "*", "no_proxy": "*"}), "s3://bucket/place"
    cluster.sql("CREATE USER ada; CREATE SCHEMA work AUTHORIZATION ada; CREATE TABLE t AS SELECT 1 AS n")
    requests, rivals = [], {}

    def on_request():
        requests.append(None)
        if rival := rivals.pop(len(requests), None):
            cluster.sql(rival)

    with bucket(tmp_path / "s3/bucket", cluster.base_port + 40, on_request) as keys:
        options = ", ".join(f"{name.lower()} = '{value}'" for name, value in keys.items())
        cluster.sql(f"BACKUP TO '{place}' WITH ({options})")
        cluster.sql("DROP SCHEMA work; DROP TABLE t; DROP USER ada")
        requests.clear()
        cluster.sql(f"VERIFY BACKUP FROM '{place}' WITH ({options})")
        # A restore makes as many requests, and the last is for the table's rows.
        rivals[2 * len(requests)] = "CREATE TABLE t (n int)"
        with refused("42P07"):
            cluster.sql(f"RESTORE FROM '{place}' WITH ({options})")
    assert not cluster.sql("SELECT 1 FROM pg_namespace WHERE nspname = 'work'")
    assert not cluster.sql("SELECT 1 FROM system.users WHERE user_name = 'ada'")


def test_a_schema_that_a_table_brings_from_the_trash_stays_until_it_is_dropped_with_its_rights(node):
    for statement in [
        "CREATE USER ann; CREATE SCHEMA work; CREATE TABLE work.draft (n int)",
        "DROP SCHEMA work CASCADE",
        "RESTORE TABLE work.draft",
        "ALTER SCHEMA work OWNER TO ann; ALTER DEFAULT PRIVILEGES IN SCHEMA work GRANT SELECT ON TABLES TO ann",
        "DROP TABLE work.draft",
        "DROP SCHEMA IF EXISTS work",
        "CREATE SCHEMA work; CREATE TABLE work.pay (n int)",
    ]:
        node.sql(statement)
    denies(node, "ann", "TABLE work.pay", "DROP TABLE work.pay")


def test_the_rights_that_the_previous_release_has_left_of_a_schema_neither_leak_nor_fail_a_restore(up, tmp_path):
    with releases.previous():
        cluster = up(1, keep_free="0")
        for statement in [
            "CREATE USER ann; CREATE SCHEMA work; CREATE TABLE work.draft (n int); CREATE TABLE t AS SELECT 1 AS n",
            "DROP SCHEMA work CASCADE",
            "RESTORE TABLE work.draft",
            "ALTER SCHEMA work OWNER TO ann",
            "DROP TABLE work.draft",
        ]:
            cluster.sql(statement)
        backup(cluster, tmp_path / "place")
    releases.upgrade(cluster)
    cluster.sql("DROP TABLE t")
    restore(cluster, tmp_path / "place")
    assert cluster.sql("TABLE t") == [(1,)]
    cluster.sql("CREATE SCHEMA work; CREATE TABLE work.pay (n int)")
    denies(cluster, "ann", "DROP TABLE work.pay")


def test_a_copy_has_the_row_security_of_its_table_under_any_later_name(node, tmp_path):
    node.sql("CREATE USER bob IN ROLE reader; CREATE TABLE pay AS SELECT 900 AS amount, 1 AS k")
    backup(node, tmp_path / "place")
    for number, change in enumerate([
        "ALTER TABLE pay RENAME TO salaries; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE salaries ADD PRIMARY KEY (k)",
        "DROP TABLE salaries",
    ]):  # fmt: skip
        node.sql(change)
        restore(node, tmp_path / "place", "--table", "pay", "--as", f"before{number}")
        assert node.sql(f"TABLE before{number}") == [(900, 1)]
        assert run(node, "bob", f"TABLE before{number}") == []
        node.sql(f"DROP TABLE before{number}")
        node.sql(f"PURGE TRASH OF before{number}")


def test_a_backup_has_its_users_and_its_tables_of_one_stamp(cluster, tmp_path):
    """Each transaction gives a user and a table the same number. A paused node's catalog outruns its stamps."""
    cluster.sql("CREATE USER u CONNECTION LIMIT 1; CREATE TABLE t (k int); COMMENT ON TABLE t IS '1'")
    places, is_over = [tmp_path / f"place{it}" for it in range(6)], threading.Event()

    def count():
        with cluster.node(1).connect() as db:
            for number in range(2, 10**6):
                with contextlib.suppress(psycopg.OperationalError):
                    db.execute(f"ALTER USER u CONNECTION LIMIT {number}; COMMENT ON TABLE t IS '{number}'")
                if is_over.is_set():
                    return

    def pause():
        while not is_over.wait(0.005):
            with cluster.node(3).paused():
                time.sleep(0.05)

    def take_backups(place):
        with cluster.node(3).connect() as db:
            for _ in range(25):
                db.execute(f"BACKUP TO '{place}'")

    for place in places:
        backup(cluster, place)
    with ThreadPoolExecutor(2 + len(places)) as pool:
        background = [pool.submit(count), pool.submit(pause)]
        try:
            list(pool.map(take_backups, places))
        finally:
            is_over.set()
    assert [it.result() for it in background] == [None, None]
    records = [json.loads(it.read_text().splitlines()[0]) for it in tmp_path.glob("place*/backups/*")]
    of_users = [dict(it["users"])["u"]["connection_limit"] for it in records]
    assert of_users == [int(it["tables"][0]["table"]["declaration"]["comment"]) for it in records]
    assert len(records) == 26 * len(places) and len(set(of_users)) > 1
