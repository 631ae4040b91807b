"""A user sees no row that neither the definitions before a transaction nor those after it would show."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from test_known_issues_disks import StillBroken, known_issue
from test_rollbacks import BULKY, KINDS, SAVE_EARLY, put

NARROW, WIDE = "CREATE OR REPLACE VIEW shown AS SELECT k, v FROM t WHERE k = 1", "CREATE OR REPLACE VIEW shown AS SELECT k, v FROM t"
GUARD, POLICY = "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "CREATE POLICY p ON t USING ({})".format
#: What opens the table's other rows to the user, and what closes them again.
WAYS = {
    "grant": ("GRANT SELECT ON shown TO acme", "REVOKE ALL ON shown FROM acme"),
    "row security": ("ALTER TABLE t DISABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS p ON t", f"{POLICY('k = 1')}; {GUARD}"),
    "policy": (f"{GUARD}; DROP POLICY IF EXISTS p ON t; {POLICY('true')}", f"DROP POLICY p ON t; {POLICY('k = 1')}"),
    "view": (WIDE, NARROW),
    "view and grant": (WIDE, f"{NARROW}; GRANT SELECT ON shown TO acme"),
}
SECRET = put((3, 7))


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, bulky CASCADE")
    shared_cluster.sql("DROP USER IF EXISTS acme")
    shared_cluster.sql("CREATE USER acme PASSWORD 'a-long-secret'")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        connection.execute(f"CREATE TABLE t {KINDS['series']}; {put((1, 1), (2, 2))}; {WIDE}; GRANT SELECT ON shown TO acme")
        yield connection


@pytest.fixture
def acme(one, shared_cluster):
    with shared_cluster.node(2).connect(user="acme", password="a-long-secret") as connection:
        yield connection


def values(acme):
    """None if the query is refused."""
    with contextlib.suppress(errors.InsufficientPrivilege, errors.CannotConnectNow):
        return frozenset(v for (v,) in acme.execute("SELECT v FROM shown"))


@contextlib.contextmanager
def watched_by(acme):
    has_ended, answers = threading.Event(), set()

    def watch():
        while not has_ended.is_set():
            answers.add(values(acme))

    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(watch)
        try:
            yield
        finally:
            has_ended.set()
        watching.result()
    assert all(1 in it and 7 not in it for it in answers - {None}), answers


@pytest.mark.parametrize(
    ("way", "write"),
    [*((way, SECRET) for way in WAYS), ("grant", "UPDATE t SET v = 7 WHERE k = 2"), ("policy", "INSERT INTO t SELECT 3, 7")],
)
def test_rows_that_follow_a_loss_of_rights_are_never_seen(one, acme, way, write):
    opening, closing = WAYS[way]
    for _ in range(5):
        one.execute("DELETE FROM t WHERE k = 3; UPDATE t SET v = k")
        one.execute(opening)
        one.execute(f"BEGIN; {closing}; {write}")
        assert values(acme) == {1, 2}
        with watched_by(acme):
            one.execute("COMMIT")
        assert one.execute("SELECT count(*) FROM t WHERE v = 7").fetchone() == (1,)


@pytest.mark.parametrize("way", ["grant", "row security"])
def test_nor_are_those_of_a_reload(one, acme, way):
    opening, closing = WAYS[way]
    with watched_by(acme):
        for _ in range(10):
            one.execute(f"DELETE FROM t WHERE k > 1; {put((2, 2))}; {opening}")
            one.execute(f"DELETE FROM t WHERE k > 1; {SECRET}; {closing}")


def test_a_wider_view_shows_no_row_that_its_transaction_deletes(one, acme):
    with watched_by(acme):
        for _ in range(40):
            one.execute(NARROW)
            one.execute(SECRET)
            one.execute(f"DELETE FROM t WHERE k = 3; {WIDE}")
    assert values(acme) == {1, 2}


def test_a_view_that_could_come_neither_before_nor_after_its_rows_is_refused(one, acme):
    reload = f"DELETE FROM t WHERE k = 2; {put((4, 4))}"
    with pytest.raises(errors.FeatureNotSupported):
        one.execute(f"{reload}; {NARROW}")
    assert values(acme) == {1, 2}
    one.execute(f"{reload}; {WIDE}")
    assert values(acme) == {1, 4}


def test_hidden_rows_are_not_saved_early(one, acme):
    one.execute(BULKY)
    one.execute(f"BEGIN; {GUARD}; {SECRET}")
    with pytest.raises(errors.FeatureNotSupported, match="rights"):
        one.execute("; ".join(SAVE_EARLY))
    one.execute("ROLLBACK")
    assert values(acme) == {1, 2}


def test_a_reload_may_repeat_a_policy_but_not_replace_it(one, acme):
    opening, closing = WAYS["policy"]
    for _ in range(2):
        one.execute(f"{opening}; DELETE FROM t WHERE k > 1; {put((4, 4))}")
    with pytest.raises(errors.FeatureNotSupported):
        one.execute(f"{closing}; DELETE FROM t WHERE k > 1; {SECRET}")
    assert values(acme) == {1, 4}


@known_issue("a drop follows the rows, which may have been copied from what it removes")
def test_a_dropped_view_shows_no_later_row_of_its_transaction(one, acme):
    one.execute(f"BEGIN; DROP VIEW shown; {SECRET}")
    if 7 in values(acme):
        raise StillBroken("the row is saved while the drop waits")
