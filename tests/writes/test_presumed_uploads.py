"""A small upload goes by its node's last stamp, and must still see every change that came before it."""

from datetime import UTC, datetime

import pyarrow as pa
import pytest

from harness import flight
from harness.relays import Relays
from harness.steps.self_healing import until_whole

TABLE = "CREATE TABLE {} (time timestamptz, tag text, value float8, PRIMARY KEY (time, tag)) WITH (shards = 1)"
TIME = datetime.now(UTC).replace(microsecond=0)


@pytest.fixture
def lagging(unstarted):
    """A cluster whose nodes hear of each change of the catalog a little late."""
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.node(1).sql(TABLE.format("t"))
        until_whole(cluster.node(1))
        relays.one_way_delay = 0.01
        yield cluster


def upload(cursor, tag, value=1.0, table="t"):
    return cursor.adbc_ingest(table, pa.table({"time": [TIME], "tag": [tag], "value": [value]}), mode="append")


def test_an_upload_goes_to_the_table_that_has_just_got_its_name(lagging):
    with lagging.node(1).connect() as admin:
        admin.execute(TABLE.format("other"))
        for node in lagging.nodes:
            with flight.connect(node) as connection, connection.cursor() as cursor:
                for turn in range(2):
                    tag = f"{node.number}-{turn}"
                    upload(cursor, "before")
                    admin.execute(
                        "ALTER TABLE t RENAME TO spare; ALTER TABLE other RENAME TO t; ALTER TABLE spare RENAME TO other"
                    )
                    assert upload(cursor, tag) == 1
                    count = "SELECT count(*) FROM {} WHERE tag = '{}'"
                    assert [admin.execute(count.format(it, tag)).fetchone()[0] for it in ("t", "other")] == [1, 0]


def test_an_upload_follows_the_rule_for_duplicates_that_has_just_been_set(lagging):
    with lagging.node(1).connect() as admin:
        for node in lagging.nodes:
            with flight.connect(node) as connection, connection.cursor() as cursor:
                for value in range(2):
                    admin.execute("ALTER TABLE t SET (on_duplicate = 'replace')")
                    upload(cursor, "same", float(value))
                    admin.execute("ALTER TABLE t SET (on_duplicate = 'error')")
                    with pytest.raises(Exception, match="23505"):
                        upload(cursor, "same", -1.0)
                    assert admin.execute("SELECT value FROM t").fetchone()[0] == value


def test_an_upload_finds_a_table_that_has_just_been_made(lagging):
    with lagging.node(1).connect() as admin:
        for node in lagging.nodes:
            with flight.connect(node) as connection, connection.cursor() as cursor:
                upload(cursor, "before")
                admin.execute(TABLE.format(f"new_{node.number}"))
                assert upload(cursor, "first", table=f"new_{node.number}") == 1
