"""The cluster undoes nothing by its own retries, and acts on nothing that is out of date."""

import signal
import threading
import time
from datetime import datetime

import psycopg
import pyarrow as pa
import pytest

from harness import eventually, flight, trefoil, wait_until
from harness.clients import TABLE, TABLE_WITH
from harness.relays import Relays
from harness.wire import Wire, message

DELAY = 4


def test_late_copies_of_changes_undo_no_later_ones(unstarted):
    cluster = unstarted()
    with Relays(cluster, "--keep-free", 0) as relays:
        for table in "altered", "dropped":
            cluster.sql(TABLE_WITH.format(table, "retention = '90 days'"))
            cluster.sql(f"INSERT INTO {table} VALUES (now() - interval '20 days', 'a', 1)")
        leader = cluster.catalog_leader()
        asked, other = [node for node in cluster.nodes if node is not leader]
        with asked.connect() as connection:
            connection.execute("SELECT count(*) FROM altered")
            # Each change is answered by way of the third node, and its first copy arrives afterwards.
            relays.delays[asked.number, leader.number] = DELAY
            eventually(lambda: connection.execute("ALTER TABLE altered SET (retention = '9 days')"))
            eventually(lambda: connection.execute("DROP TABLE IF EXISTS dropped"))
        relays.delays.clear()
        eventually(lambda: other.sql("ALTER TABLE altered SET (retention = '90 days')"))
        eventually(lambda: other.sql("RESTORE TABLE dropped"))
        time.sleep(DELAY + 1)
        kept = eventually(lambda: other.sql("SELECT retention_seconds FROM system.tables"))
        assert kept == [(90 * 86400,)] * 2
        for table in "altered", "dropped":
            assert eventually(lambda: other.value(f"SELECT count(*) FROM {table}")) == 1


def test_changes_to_one_table_from_every_node_at_once_all_succeed(shared_cluster):
    shared_cluster.sql(TABLE.format("widened"))

    def add_columns(node):
        for nth in range(8):
            node.sql(f"ALTER TABLE widened ADD COLUMN c{node.number}_{nth} int")

    threads = [threading.Thread(target=add_columns, args=[node]) for node in shared_cluster.nodes]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    with shared_cluster.connect() as connection:
        assert len(connection.execute("SELECT * FROM widened").description) == 3 + 3 * 8


def test_the_catalog_outlives_a_restart_of_all_after_each_voter_has_left_and_come_back(up):
    cluster = up(nodes=4)
    cluster.sql(TABLE_WITH.format("t", "shards = 1"))
    cluster.sql("INSERT INTO t VALUES (now(), 'a', 1)")
    voters = [row.node for row in cluster.sql("SELECT node FROM system.nodes WHERE catalog_voter")]
    for number in sorted(range(1, 5), key=lambda number: number not in voters):
        trefoil("drain", number, "--url", cluster.url)
        # It gives up its log only once it has saved a catalog without its seat, which nothing shows.
        time.sleep(1)
        trefoil("drain", "--undo", number, "--url", cluster.url)
    trefoil("status", "--wait", "--url", cluster.url)
    cluster.kill(cluster.nodes, signal.SIGTERM)
    cluster.stop()
    cluster.start()
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == 1


def set_aside(admin, table):
    admin.execute(f"DROP TABLE {table}; RESTORE TABLE {table} AS old_{table}; {TABLE.format(table)}")


def test_an_upload_does_not_go_to_a_table_that_has_just_been_set_aside(shared_cluster):
    with shared_cluster.connect() as admin, flight.connect(shared_cluster.node(2)) as uploads:
        with uploads.cursor() as cursor:

            def upload(table, tag):
                row = {"time": [datetime.now().astimezone()], "tag": [tag], "value": [1.0]}
                cursor.adbc_ingest(table, pa.table(row), mode="append")

            for table in [f"uploaded{nth}" for nth in range(5)]:
                admin.execute(TABLE_WITH.format(table, "shards = 1"))
                upload(table, "before"), upload(table, "before")
                set_aside(admin, table)
                upload(table, "after")
                assert admin.execute(f"SELECT tag FROM {table}").fetchall() == [("after",)]


def test_a_pipelined_insert_does_not_follow_earlier_ones_into_a_table_that_was_set_aside(shared_cluster):
    def insert(table, tag):
        sql = f"INSERT INTO {table} VALUES ('2020-01-01', '{tag}', 1)".encode()
        return message(b"P", b"\0" + sql + b"\0\0\0") + message(b"B", b"\0" * 8) + message(b"E", b"\0" * 5)

    with shared_cluster.connect() as admin, Wire(shared_cluster.node(2)) as wire:
        for table in [f"pipelined{nth}" for nth in range(5)]:
            admin.execute(TABLE_WITH.format(table, "shards = 1"))
            setting_aside = threading.Timer(0.05, set_aside, [admin, table])
            setting_aside.start()
            # The batch stays open for as long as the client does not pause.
            while setting_aside.is_alive():
                wire.send(insert(table, "before"))
                time.sleep(0.005)
            wire.send(insert(table, "after"), message(b"S"))
            saved = 0 if b"E" in wire.tags() else 1
            count = "SELECT count(*) FROM {} WHERE tag = 'after'"
            found = [admin.execute(count.format(name)).fetchone()[0] for name in (table, f"old_{table}")]
            assert found == [saved, 0]


def test_tables_that_are_dropped_by_one_statement_go_together(shared_cluster):
    shared_cluster.sql(f"{TABLE.format('one')}; {TABLE.format('two')}")
    with pytest.raises(psycopg.errors.UndefinedTable):
        shared_cluster.sql("DROP TABLE one, three")
    shared_cluster.sql("DROP TABLE one, two, one")
    times = "SELECT DISTINCT trashed FROM system.trash WHERE table_name IN ('one', 'two')"
    assert len(wait_until(lambda: shared_cluster.sql(times), "they are in the trash")) == 1
