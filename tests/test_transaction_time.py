"""`now()` stands still in a transaction, and yet no reading that it dates replaces another."""

import pytest
from psycopg import errors

STATEMENTS = [
    "INSERT INTO t VALUES (now(), 'a', %s)",
    "INSERT INTO t (s, v) VALUES ('a', %s)",
    "INSERT INTO t VALUES (DEFAULT, 'a', %s)",
    "INSERT INTO t (v, s, time) VALUES (%s, 'a', current_timestamp - interval '1 min')",
    "INSERT INTO t SELECT now(), 'a', %s",
    "INSERT INTO t VALUES (clock_timestamp(), 'a', %s)",
]


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t CASCADE")
    shared_cluster.sql("CREATE TABLE t (time timestamptz DEFAULT now(), s text, v int, PRIMARY KEY (time, s))")
    with shared_cluster.connect() as connection:
        yield connection


def values(connection):
    return [v for (v,) in connection.execute("SELECT v FROM t ORDER BY time, s")]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"])
@pytest.mark.parametrize("insert", STATEMENTS)
def test_each_reading_of_a_series_is_kept(one, begin, insert):
    one.execute(begin)
    for v in range(3):
        one.execute(insert, [v])
    one.execute(f"COMMIT; {begin}")
    one.cursor().executemany(insert, [[v] for v in range(3, 12)])
    one.execute("COMMIT")
    assert values(one) == list(range(12))


def test_so_is_each_that_is_copied(one):
    with one.transaction():
        for v in range(3):
            with one.cursor().copy("COPY t (s, v) FROM STDIN") as copy:
                copy.write_row(["a", v])
    assert values(one) == [0, 1, 2]


def test_other_series_and_upserts_have_the_transactions_time(one):
    with one.transaction():
        one.cursor().executemany("INSERT INTO t (s, v) VALUES (%s, 1)", [["a"], ["b"]])
        one.execute("INSERT INTO t VALUES (now(), 'a', 2) ON CONFLICT (time, s) DO UPDATE SET v = excluded.v")
        assert one.execute("SELECT count(*) FROM t WHERE time = now()").fetchone() == (2,)
    assert values(one) == [2, 1]


def test_a_time_that_is_passed_on_twice_is_refused(one):
    one.execute("PREPARE p (timestamptz, int) AS INSERT INTO t VALUES ($1, 'a', $2)")
    one.execute("BEGIN; EXECUTE p(now(), 1)")
    with pytest.raises(errors.UniqueViolation):
        one.execute("EXECUTE p(now(), 2)")
    one.execute("COMMIT")
    assert values(one) == [1]


def test_no_reading_lies_in_its_transactions_future(one):
    with one.transaction():
        one.cursor().executemany(STATEMENTS[1], [[1], [2], [3]])
        assert one.execute("SELECT count(*) FROM t WHERE time <= now()").fetchone() == (3,)
