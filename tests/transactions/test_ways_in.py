"""A call of any protocol, and a transaction of any driver, saves all its rows or none."""

import contextlib
import itertools
import json

import adbc_driver_manager
import pandas
import psycopg
import psycopg2
import pyarrow as pa
import pytest
import sqlalchemy

from harness import flight, wait_until
from harness.steps.http import post
from harness.steps.transactions import FILL, KINDS, ROWS, outcome, put, rows
from harness.wire import Wire, message, query
from harness.workloads import SMALL_BUFFER


@pytest.fixture
def node(shared_cluster):
    """Its table `t` has `ROWS`, in several partitions."""
    shared_cluster.sql(f"DROP TABLE IF EXISTS t, u; CREATE TABLE t {KINDS['keyed']} WITH (shards = 4); {FILL}")
    return shared_cluster.node(1)


NEW = [(k, 0) for k in range(4, 200)]


def by_ingest(node, new):
    flight.ingest(node, "t", pa.table(dict(zip("kv", map(list, zip(*new))))).to_reader(50))


def by_flight_batch(node, new):
    with flight.connect(node) as connection, connection.cursor() as cursor:
        cursor.executemany("INSERT INTO t VALUES (?, ?)", new)


def by_flight_batch_that_reads(node, new):
    with flight.connect(node) as connection, connection.cursor() as cursor:
        cursor.executemany("INSERT INTO t VALUES (?, ? * (SELECT count(*) FROM t))", new[:3] + new[-1:])
        cursor.executemany("INSERT INTO t VALUES (?, ?)", new[3:-1])


def by_http(node, new):
    status, body = post(node, "/sql", put(*new).encode())
    if status != 200:
        raise RuntimeError(json.loads(body)["sqlstate"] + " key")


def by_copy(node, new):
    with node.connect() as connection, connection.execute(SMALL_BUFFER).copy("COPY t FROM STDIN") as copy:
        for row in new:
            copy.write_row(row)


@pytest.mark.parametrize("write", [by_ingest, by_flight_batch, by_flight_batch_that_reads, by_http, by_copy])
def test_a_call_whose_last_row_has_a_taken_key_saves_none(node, write):
    with pytest.raises((adbc_driver_manager.Error, psycopg.errors.UniqueViolation, RuntimeError), match="23505|key"):
        write(node, [*NEW, (1, 0)])
    assert rows(node) == ROWS
    write(node, NEW)
    assert rows(node) == ROWS + NEW


def test_a_flight_batch_of_updates_that_fails_at_its_last_changes_nothing(node):
    with flight.connect(node) as connection, connection.cursor() as cursor:
        update = "UPDATE t SET v = v / ? WHERE k = ?"
        with pytest.raises(adbc_driver_manager.Error, match="22012"):
            cursor.executemany(update, [(2, 1), (5, 1), (0, 2)])
        assert rows(node) == ROWS
        cursor.executemany(update, [(2, 1), (5, 1), (2, 2)])
    assert rows(node) == [(1, 1), (2, 10), (3, 30)]


def test_a_copy_that_its_client_gives_up_leaves_its_transactions_other_rows(node):
    with node.connect() as connection, connection.transaction():
        connection.execute(f"{SMALL_BUFFER}; {put((4, 40))}")
        with pytest.raises(KeyError), connection.transaction(), connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{k}\t0\n" for k in range(5, 50_000)))
            raise KeyError
        connection.execute(put((5, 50)))
    assert rows(node) == [*ROWS, (4, 40), (5, 50)]


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_and_pandas_roll_back(node, driver):
    engine = sqlalchemy.create_engine(node.url.replace("postgres:", f"postgresql+{driver}:"))
    with engine.begin() as connection:
        pandas.DataFrame([(4, 40)], columns=["k", "v"]).to_sql("t", connection, if_exists="append", index=False)
        with pytest.raises(Exception, match="key"), connection.begin_nested():
            frame = pandas.DataFrame([*NEW[1:], (1, 0)], columns=["k", "v"])
            frame.to_sql("t", connection, if_exists="append", index=False, chunksize=50)
        assert len(pandas.read_sql("TABLE t ORDER BY k", connection)) == 4
    with engine.connect() as connection:
        connection.execute(sqlalchemy.text("DELETE FROM t"))
    engine.dispose()
    assert rows(node) == [*ROWS, (4, 40)]


def test_a_collector_that_never_commits_is_warned_and_named(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['series']} WITH (shards = 1)")
    node, keys = cluster.node(1), itertools.count()
    with contextlib.closing(psycopg2.connect(node.url, application_name="forgetful")) as collector:

        def is_warned():
            collector.cursor().execute(put((next(keys), 0)))
            return collector.notices

        assert "COMMIT" in wait_until(is_warned, "it has a warning", timeout=150)[0].upper()
        wait_until(lambda: "commit" in str(cluster.node(2).sql("SELECT message FROM system.problems")).lower(), "it is named")
    wait_until(lambda: "uncommitted" in node.log(), "the loss of its rows is logged")
    assert rows(node) == []


def extended(sql, portal=b""):
    """The messages that parse a statement and bind it to a portal."""
    return message(b"P", b"\0" + sql.encode() + bytes(3)) + message(b"B", portal + bytes(8))


def execute(portal=b""):
    return message(b"E", portal + bytes(5))


@pytest.mark.parametrize(("last", "saved"), [(5, [(4, 0), (5, 0)]), (1, [])])
def test_a_pipeline_that_begins_with_a_copy_is_one_transaction(node, last, saved):
    # Drivers send a Sync after each Execute, and a COPY ignores it.
    copy = extended("COPY t FROM STDIN"), execute(), message(b"S"), message(b"d", b"4\t0\n"), message(b"c")
    with Wire(node) as wire:
        wire.send(*copy, extended(put((last, 0))), execute(), message(b"S"))
        assert (b"E" in wire.tags()) == (not saved)
    assert rows(node) == ROWS + saved


def test_a_rollback_to_a_savepoint_closes_only_the_portals_that_were_bound_since(node):
    with Wire(node) as wire:
        for portal, then in (b"early", f"SAVEPOINT s; {put((4, 0))}"), (b"late", "ROLLBACK TO s"):
            wire.send(query("BEGIN"), extended("TABLE t", portal), message(b"S"), query(then))
            assert all(b"E" not in wire.tags() for _ in range(3))
        wire.send(execute(b"early"), message(b"S"), execute(b"late"), message(b"S"))
        assert wire.tags() == b"DDDCZ"
        assert wire.sqlstate() == "34000"


@pytest.mark.parametrize("statement", ["INSERT INTO own VALUES ('2026-03-01Z', 2), ('2026-04-01Z', 2)", "UPDATE own SET time = '2026-03-01Z'"])
def test_a_statement_that_fails_saves_nothing_in_a_temporary_table(node, statement):
    with node.connect() as connection:
        connection.execute("CREATE TEMP TABLE own (time timestamptz PRIMARY KEY, v int)")
        connection.execute("INSERT INTO own VALUES ('2026-03-01Z', 1), ('2026-02-01Z', 3)")
        assert outcome(connection, statement) == "23505"
        assert connection.execute("SELECT v FROM own ORDER BY v").fetchall() == [(1,), (3,)]


@pytest.mark.parametrize("options", ["", "WITH (shards = 2)"])
def test_a_unique_index_on_the_key_of_readings_refuses_a_second_row(node, options):
    with node.connect() as connection:
        connection.execute(f"CREATE TABLE u {KINDS['series']} {options}; CREATE UNIQUE INDEX ON u (time, k)")
        assert [outcome(connection, f"INSERT INTO u VALUES (1, {v})") for v in (1, 1, 2)] == ["INSERT 0 1", "23505", "23505"]
