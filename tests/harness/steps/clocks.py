"""Steps of `cluster/test_clocks.py` that other tests share."""

from datetime import UTC, datetime, timedelta

from harness import eventually

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
DAYS = 8


def fill(cluster):
    """One row on each of the last days, in a table that keeps them for twenty. Returns a stamp."""
    create = """CREATE TABLE IF NOT EXISTS r (time timestamptz, id int, PRIMARY KEY (time, id))
                WITH (retention = '20 days')"""
    eventually(lambda: cluster.sql(create))
    rows = ", ".join(f"('{datetime.now(UTC) - day * DAY}', 1)" for day in range(DAYS))
    eventually(lambda: cluster.sql(f"INSERT INTO r VALUES {rows}"))
    return eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))


def count(cluster, **settings):
    return eventually(lambda: cluster.value("SELECT count(*) FROM r WHERE id = 1", **settings))


def assert_time_is(cluster, error):
    """`now()` is so far from the true time, and a row of that moment is saved and counts as recent."""
    before = datetime.now(UTC) + error
    now = eventually(lambda: cluster.value("SELECT now()"))
    assert before - timedelta(seconds=5) < now < datetime.now(UTC) + error + timedelta(seconds=5)
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (%s, 2)", [before]))
    recent = "SELECT count(*) FROM r WHERE time = %s AND time > now() - interval '5 minutes'"
    assert eventually(lambda: cluster.value(recent, [before])) == 1
