"""The number of replicas has a limit, which one table's wrong dates cannot use up for the others."""

import json

import psycopg
import pytest

from harness import eventually, trefoil, wait_until


def create(cluster, name, options):
    columns = "time timestamptz, id int, PRIMARY KEY (time, id)"
    cluster.sql(f"CREATE TABLE {name} ({columns}) WITH ({options})")


def insert(cluster, table, *ages):
    rows = ", ".join(f"(now() - interval '{age}', 1)" for age in ages)
    cluster.sql(f"INSERT INTO {table} VALUES {rows}")


def fill_with_wrong_dates(cluster, table, first_day, days):
    """Writes so many days at a time, until there is no room for them. Returns the next day."""
    while True:
        try:
            insert(cluster, table, *(f"{first_day + day} days" for day in range(days)))
            first_day += days
        except psycopg.Error as error:
            if error.sqlstate == "53000" and "partitions" in str(error):
                return first_day
            if error.sqlstate not in ("57P03", "40003"):
                raise


def test_thousands_of_partitions_with_wrong_dates_stop_no_current_rows_and_are_soon_sealed(up):
    # One node holds as many replicas as each of three would, and starts them much sooner.
    cluster = up(1)
    create(cluster, "r", "shards = 8, time_window = '1 minute', retention = '2 hours'")
    create(cluster, "junk", "shards = 256")
    for day in range(2, 18):
        eventually(lambda: insert(cluster, "junk", f"{day} days"))
    for table in ["r", "junk"]:
        eventually(lambda: insert(cluster, table, "-2 minutes"))
    assert cluster.value("SELECT count(*) FROM system.replicas") > 4096
    awake = "SELECT count(*) FROM system.replicas WHERE NOT sealed"
    wait_until(lambda: cluster.value(awake) <= 2048, "most are sealed, long before `seal_after`")


def test_near_the_limit_status_warns_and_current_rows_and_new_tables_still_fit(up):
    cluster = up(max_replicas=200)
    wait_until(
        lambda: cluster.value("SELECT max(max_replicas) FROM system.nodes") == 200, "all have said"
    )
    warnings = lambda: json.loads(trefoil("status", "--url", cluster.url, "--json").stdout)["warnings"]
    create(cluster, "r", "shards = 2, time_window = '1 minute', retention = '18 minutes'")
    create(cluster, "junk", "shards = 8")
    assert not any("room for" in warning for warning in warnings())

    fill_with_wrong_dates(cluster, "junk", 2, 3)
    assert cluster.value("SELECT sum(claimed_partitions) FROM system.tables") == 160
    assert any("160 of the 200 partitions" in warning for warning in warnings())
    wait_until(lambda: "of the 200 partitions" in cluster.node(1).log(), "the log warns")

    create(cluster, "new", "shards = 2")
    eventually(lambda: insert(cluster, "r", *(f"{age} minutes" for age in range(-3, 14))))
    for table in ["new", "junk"]:
        eventually(lambda: insert(cluster, table, "0 minutes"))

    # The trash gives up its room as soon as that is needed.
    cluster.sql("DROP TABLE junk")
    create(cluster, "history", "shards = 8")
    eventually(lambda: insert(cluster, "history", *(f"{day} days" for day in range(2, 8))))
    assert cluster.sql("SELECT * FROM system.trash") == []


def test_a_table_that_could_not_fill_its_retention_is_refused(up):
    cluster = up(max_replicas=20_000)
    wait_until(
        lambda: cluster.value("SELECT min(max_replicas) FROM system.nodes") == 20_000, "all have said"
    )
    create(cluster, "hourly", "shards = 8, time_window = '1 hour', retention = '90 days'")
    for statement in ["SET (shards = 16)", "SET (retention = '1000 days')"]:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="room for"):
            cluster.sql(f"ALTER TABLE hourly {statement}")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="room for"):
        create(cluster, "more", "shards = 8, time_window = '1 hour', retention = '30 days'")
    assert cluster.sql("SELECT table_name, shards FROM system.tables") == [("hourly", 8)]


def test_the_copies_that_refreshes_leave_make_room_before_a_dropped_table_does(up):
    cluster = up(1, max_replicas=40, keep_free="0")
    wait_until(lambda: cluster.value("SELECT max_replicas FROM system.nodes") == 40, "it has said")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.sql("DROP TABLE t")
    cluster.sql("CREATE MATERIALIZED VIEW m AS SELECT 2 AS n")
    for _ in range(50):
        cluster.sql("REFRESH MATERIALIZED VIEW m")
    cluster.sql("RESTORE TABLE t")
    assert cluster.value("TABLE t") == 1
