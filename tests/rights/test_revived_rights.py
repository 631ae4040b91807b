"""Neither a recovery nor a restore under another name brings back a right that was withdrawn."""

import psycopg
import pytest

from harness import eventually, trefoil
from harness.steps.recovery import until_whole
from harness.steps.recovery_losses import until_listening


def log_in(node, user):
    return node.connect(user=user, password="a long phrase")


def warnings(node):
    return node.sql("SELECT message FROM system.problems WHERE kind = 'users_unconfirmed'")


def test_a_forced_recovery_brings_back_no_dropped_user(cluster):
    first, second, survivor = cluster.nodes
    for name, options in {"ada": "IN ROLE admin", "bob": "", "cy": "", "idle": "NOLOGIN"}.items():
        survivor.sql(f"CREATE USER {name} PASSWORD 'a long phrase' {options}")
    until_whole(cluster)
    survivor.kill()
    eventually(lambda: first.sql("DROP USER IF EXISTS ada"))
    cluster.kill([first, second])
    survivor.start()
    until_listening(survivor)
    done = trefoil("recover", "--lost", "1,2", "--url", survivor.url, "--data-dir", survivor.data)
    assert "locked the logins of ada, bob, cy," in done.stdout and warnings(survivor)
    can_log_in = "SELECT rolname::text FROM pg_roles WHERE rolcanlogin ORDER BY 1"
    assert survivor.sql(can_log_in) == [("trefoil",)]
    with pytest.raises(psycopg.OperationalError, match="locked by a recovery"):
        log_in(survivor, "ada")

    survivor.sql("ALTER USER bob LOGIN")
    with log_in(survivor, "bob") as bob, pytest.raises(psycopg.errors.InsufficientPrivilege):
        bob.execute("CONFIRM USERS")
    survivor.sql("DROP USER ada")
    survivor.sql("CONFIRM USERS")
    assert survivor.sql(can_log_in) == [("bob",), ("cy",), ("trefoil",)] and not warnings(survivor)
    log_in(survivor, "cy").close()


@pytest.mark.parametrize(
    ("given", "withdrawn"),
    [
        ("GRANT SELECT ON t TO eve", "REVOKE SELECT ON t FROM eve"),
        ("GRANT reader TO eve", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"),
        ("GRANT reader TO eve; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (k = 1)", "DROP POLICY p ON t"),
    ],
    ids=["grant", "row security", "policy"],
)
def test_a_table_that_is_restored_under_another_name_shows_no_row_that_has_been_withdrawn(node, tmp_path, given, withdrawn):
    setup = "CREATE USER eve PASSWORD 'a long phrase'; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)"
    for statement in f"{setup}; {given}".split(";"):
        node.sql(statement)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    with log_in(node, "eve") as eve:
        assert eve.execute("TABLE t").fetchall() == [(1,)]
        node.sql(withdrawn)
        trefoil("restore", tmp_path / "backups", "--table", "t", "--as", "before", "--url", node.url)
        assert node.sql("TABLE before") == [(1,)]
        try:
            assert eve.execute("TABLE before").fetchall() == []
        except psycopg.errors.InsufficientPrivilege:
            assert given.startswith("GRANT SELECT")
