"""Steps of `files/test_migrate.py` that other tests share."""

import os
import struct
from datetime import UTC, datetime, timedelta
from unittest.mock import patch

from harness import command, trefoil

SOURCE = os.environ.get("TREFOIL_SOURCE_BIN", command.BINARY)
ODD = '"Odd, (table)"'
DAY = timedelta(days=1)


def start_as_source(cluster):
    """The first release has no --memory."""
    cluster.options.pop("memory", None)
    with patch.object(command, "BINARY", SOURCE):
        return cluster.start()


def write(cluster, table, rows):
    with cluster.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)


def fill(source):
    source.sql(
        f"""CREATE TABLE {ODD} ("a, b" text, "When" timestamptz, a smallint, d float8, r real, yes boolean,
            big bigint, "no""te" text, PRIMARY KEY (a, "When", "a, b"))
            WITH (layouts = '"By (a)" (a, "When"), other ("a, b")', shard_by = '"a, b"', shards = 3,
                  time_window = '6 hours')"""
    )
    moment = datetime(2026, 3, 4, 5, 6, 7, 89, UTC)
    rows = [
        (" é\n", moment, 1, -0.0, float("inf"), True, -(2**63), ""),
        ("", moment + DAY, 2, 1e-310, 0.1, False, 2**63 - 1, "\\."),
        ("x", datetime(1969, 1, 1, tzinfo=UTC), -3, float("nan"), None, None, None, None),
    ]
    write(source, ODD, rows)
    source.sql("CREATE TABLE untagged (time timestamptz PRIMARY KEY, n int) WITH (retention = '90 days')")
    write(source, "untagged", [(datetime.now(UTC) - n * DAY, n) for n in range(3)])
    source.sql("CREATE TABLE empty (time timestamptz, k text, PRIMARY KEY (time, k))")
    return source


def contents(cluster, tables=(ODD, "untagged", "empty")):
    def exact(row):
        return repr([struct.pack("d", it) if isinstance(it, float) else it for it in row])

    return {table: sorted(map(exact, cluster.sql(f"SELECT * FROM {table}"))) for table in tables}


def migrate(source, target, *arguments, **options):
    return trefoil("migrate", "--from", source.url, "--url", target.url, *arguments, **options)
