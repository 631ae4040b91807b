"""A transaction's large changes neither conflict with its own earlier ones, nor go a slower way for them."""

import contextlib

import pytest
from psycopg import errors

from harness import eventually
from harness.steps.rollbacks import FILL, KINDS, put

VALUES = [f"v{it}" for it in range(32)]


@pytest.fixture
def one(node):
    node.sql("DROP TABLE IF EXISTS t, factor, bulky")
    with contextlib.closing(node.connect()) as connection:
        yield connection


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_an_update_of_two_rounds_does_not_conflict_with_its_own_transaction(one, level):
    columns = ", ".join(f"{it} float8" for it in VALUES)
    one.execute(f"CREATE TABLE t (time timestamptz, {columns}, PRIMARY KEY (time)) WITH (time_window = '1 day', shards = 1)")
    one.execute(f"""INSERT INTO t SELECT '2026-03-01Z'::timestamptz + g * interval '1 s' {", 1 + random()" * len(VALUES)}
        FROM generate_series(0, 345599) g""")
    one.execute("CREATE TABLE factor AS SELECT 1000 AS n")
    eventually(lambda: one.execute("SELECT count(*) FROM t"))
    one.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t WHERE time = '2026-03-01Z'")
    one.execute("UPDATE t SET v0 = 7 WHERE time = '2026-03-04 23:00Z'")
    scaled = ", ".join(f"{it} = {it} * (SELECT max(n) FROM factor)" if it == "v0" else f"{it} = {it} * 1000" for it in VALUES)
    assert one.execute(f"UPDATE t SET {scaled}").rowcount == 345599
    one.execute("COMMIT")
    found = eventually(lambda: one.execute("SELECT count(*), min(v1) >= 1000, max(v1) < 2000, max(v0) FROM t"))
    assert found.fetchone() == (345599, True, True, 7000)


def test_a_deletion_of_many_series_after_a_small_one_lists_no_keys_and_waits(one, node):
    one.execute("CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (shards = 1)")
    one.execute("""INSERT INTO t SELECT '2026-03-01Z'::timestamptz + g / 10 * interval '1 s', g % 10, 0
        FROM generate_series(0, 1199999) g""")
    eventually(lambda: one.execute("SELECT count(*) FROM t"))
    for end, left in ("ROLLBACK", (1200000, 0)), ("COMMIT", (119999, 7)):
        assert one.execute("BEGIN").execute("DELETE FROM t WHERE time < '2026-03-01 00:00:02Z'").rowcount == 20
        one.execute("SAVEPOINT s")
        for is_kept in False, True:
            assert one.execute("DELETE FROM t WHERE k > 0").rowcount == 1080000 - 18
            # A query can be shown the deletion of series, but not a million keys.
            assert one.execute("SELECT count(*) FROM t").fetchone() == (119998,)
            if not is_kept:
                one.execute("ROLLBACK TO s")
                assert one.execute("SELECT count(*) FROM t").fetchone() == (1199980,)
        one.execute("INSERT INTO t VALUES ('2026-03-01Z', 1, 7)")
        assert node.value("SELECT count(*) FROM t") == 1200000
        one.execute(end)
        assert node.sql("SELECT count(*), max(v) FROM t") == [left]


@pytest.fixture
def too_much(one):
    """A statement whose rows take too much room to wait."""
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}; CREATE TABLE factor AS SELECT k, 7 AS v FROM t WHERE k > 1")
    one.execute(f"CREATE TABLE bulky ({', '.join(f'{it} float8' for it in VALUES)})")
    return f"INSERT INTO bulky SELECT {', '.join(['random()'] * len(VALUES))} FROM generate_series(1, 240000)"


JOINED = "DELETE FROM t WHERE k IN (SELECT k FROM factor)"


def test_a_reload_puts_its_rows_back_although_its_deletion_was_saved_early(one, node, too_much):
    one.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {JOINED}")
    node.sql(put((1, 8)))
    one.execute(too_much)
    assert node.sql("SELECT k FROM t") == [(1,)]
    one.execute("INSERT INTO t (k, v) TABLE factor")
    # Another's change to a row that it has not deleted still counts.
    with pytest.raises(errors.SerializationFailure), one.transaction():
        one.execute(put((1, 7)))
    one.execute("COMMIT")
    assert node.sql("SELECT k, v FROM t ORDER BY k") == [(1, 8), (2, 7), (3, 7)]


def test_a_serializable_one_is_refused_before_that(one, node, too_much):
    one.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {JOINED}")
    with pytest.raises(errors.FeatureNotSupported):
        one.execute(too_much)
    one.execute("ROLLBACK")
    assert node.sql("SELECT count(*) FROM t UNION ALL SELECT count(*) FROM bulky ORDER BY 1") == [(0,), (3,)]


UNLISTED = [f"{put((1, 0), (7, 0))} ON CONFLICT DO NOTHING", "INSERT INTO t (k, v) SELECT generate_series(-100100, 7), 0"]


@pytest.fixture(params=UNLISTED)
def has_written(one, request):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}")
    one.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; {request.param}")
    return one


def test_repeatable_read_writes_its_own_rows_again(has_written, node):
    has_written.execute("INSERT INTO t (k, v) SELECT generate_series(-100100, 7), 7; COMMIT")
    assert node.sql("SELECT DISTINCT v FROM t") == [(7,)]


def test_but_still_none_of_anothers(has_written, node):
    has_written.execute(put((20, 0)))
    node.sql(put((7, 8)))
    with pytest.raises(errors.SerializationFailure):
        has_written.execute(put((7, 7)))


@pytest.mark.xfail(strict=True, raises=errors.SerializationFailure, reason="it does not know which of the rows are its own")
def test_repeatable_read_writes_its_own_rows_again_beside_other_writers(one, node):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}")
    one.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; {UNLISTED[0]}")
    node.sql(put((9, 9)))
    one.execute(put((7, 7)))
