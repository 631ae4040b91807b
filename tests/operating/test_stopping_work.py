"""Operators see who is connected, stop them from any node, and give roles limits that their members cannot lift."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.clients import PROTOCOLS
from harness.steps.users import ENDLESS, new_user, refused


@pytest.fixture
def secure(shared_secure_cluster):
    return shared_secure_cluster


def pids_running(cluster, user, count=1):
    def found():
        rows = cluster.sql("SELECT pid FROM pg_stat_activity WHERE usename = %s AND query = %s", [user.name, ENDLESS])
        return len(rows) == count and [pid for (pid,) in rows]

    return wait_until(found, "the queries to run")


def until_none_runs(cluster, user):
    running = "SELECT count(*) FROM pg_stat_activity WHERE usename = %s AND query = %s"
    wait_until(lambda: cluster.sql(running, [user.name, ENDLESS]) == [(0,)], "the query has ended")


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_query_is_cancelled_from_another_node_by_an_admin_or_its_own_user(secure, protocol):
    user, other = new_user(secure, "reader"), new_user(secure, "reader")
    for stop in [secure.node(1).sql, lambda sql: user.run("postgres", sql)]:
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(user.run, protocol, ENDLESS)
            cancel = f"SELECT pg_cancel_backend({pids_running(secure, user)[0]})"
            with refused("42501"):
                other.run("postgres", cancel)
            assert stop(cancel) == [(True,)]
            assert "cancel" in str(running.exception()).lower()
        until_none_runs(secure, user)


def test_an_idle_transaction_is_found_by_its_name_and_ended(secure):
    user = new_user(secure, "writer")
    secure.sql("DROP TABLE IF EXISTS held; CREATE TABLE held (id int PRIMARY KEY, n int); INSERT INTO held VALUES (1, 0)")
    with user.postgres(application_name="etl") as db:
        db.execute("SET application_name = 'nightly'; BEGIN; UPDATE held SET n = 1")
        ended = secure.sql(
            "SELECT pid, pg_terminate_backend(pid) AS ended, state FROM pg_stat_activity WHERE application_name = %s", ["nightly"]
        )
        assert ended == [(db.info.backend_pid, True, "idle in transaction")]
        secure.sql("UPDATE held SET n = n + 10")
        with pytest.raises(psycopg.OperationalError):
            db.execute("COMMIT")
    assert secure.value("SELECT n FROM held") == 10
    assert secure.sql("SELECT pg_terminate_backend(%s)", [1]) == [(False,)]
    assert any("pg_terminate_backend(pid)" in action for (action,) in secure.sql("SELECT action FROM system.audit"))


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_no_member_lifts_the_time_limit_of_its_team(secure, protocol):
    user = new_user(secure, "reader")
    secure.sql(f"CREATE ROLE {user.name}_team; GRANT {user.name}_team TO {user.name}; ALTER USER {user.name} SET statement_timeout = 0")
    for lift in ["SET trefoil.max_statement_time = 0", f"ALTER ROLE {user.name}_team RESET ALL"]:
        with refused("42501"):
            user.run("postgres", lift)
    secure.sql(f"ALTER ROLE {user.name}_team SET trefoil.max_statement_time = '300ms'")
    with pytest.raises(Exception, match="statement timeout"):
        user.run(protocol, ENDLESS)


def test_the_members_of_a_team_share_its_running_queries(secure):
    ada, bob, stranger = (new_user(secure, "reader") for _ in range(3))
    secure.sql(f"DROP ROLE IF EXISTS few; CREATE ROLE few; GRANT few TO {ada.name}, {bob.name}; ALTER ROLE few SET trefoil.max_running_queries = 1")
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(ada.run, "postgres", ENDLESS)
        [pid] = pids_running(secure, ada)
        with refused("53300"):
            bob.run("postgres", "SELECT 1")
        assert stranger.run("postgres", "SELECT 1") == [(1,)]
        secure.sql(f"SELECT pg_cancel_backend({pid})")
        assert running.exception().sqlstate == "57014"
    until_none_runs(secure, ada)
    assert bob.run("postgres", "SELECT 1") == [(1,)]
    with refused("42501"):
        secure.sql("GRANT few TO trefoil")
