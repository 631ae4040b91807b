"""Small cases of what takes a node past its memory, or has work refused for memory that is there."""

import pytest
from psycopg import errors

from harness.container import MIB, status_bytes
from harness.known_issues import broken_by, expect, known_under_load

SERIES = "CREATE TABLE r (time timestamptz, device text, v float8, PRIMARY KEY (time, device)) WITH (time_window = '1 day')"


def fill_day(node, day, devices, name="'device-' || n"):
    node.sql(f"INSERT INTO r SELECT to_timestamp({day} * 86400), {name}, 1 FROM generate_series(1, {devices}) n")


def count_distinct_texts(up):
    """Gives the growth of the node's peak in MiB, and the error if the query was refused."""
    node = up(1, query_memory="64MiB")
    node.sql(SERIES)
    node.sql("INSERT INTO r SELECT to_timestamp(n / 100), 'd' || n % 100, n FROM generate_series(1, 40000) n")
    before, refusal = status_bytes(node.node(1), "VmHWM"), None
    try:
        assert node.sql("SELECT v, count(DISTINCT device) FROM r GROUP BY 1 ORDER BY 2, 1 LIMIT 1") == [(1, 1)]
    except errors.OutOfMemory as error:
        refusal = error
    return (status_bytes(node.node(1), "VmHWM") - before) // MIB, refusal


@pytest.mark.peak_memory
def test_a_count_of_distinct_texts_in_many_groups_stays_within_the_query_memory(up):
    assert count_distinct_texts(up)[0] < 128


@known_under_load("each group gets a set of several kilobytes, which does not spill")
def test_a_count_of_distinct_texts_in_many_groups_is_answered(up):
    _, refusal = count_distinct_texts(up)
    expect(refusal is None, refusal)


@known_under_load("only the window before the latest gives up its series")
def test_a_backfill_is_not_refused_for_the_series_of_days_that_it_has_left(up):
    node = up(1, memory="512MiB")
    node.sql(SERIES)
    fill_day(node, 0, 200_000)
    with broken_by(errors.OutOfMemory, "series"):
        for day in range(1, 8):
            fill_day(node, day, 200_000)


@known_under_load("an aggregate's window is thirty of its table's, and is not closed when its series near the limit")
def test_an_aggregate_of_series_that_change_daily_can_be_stored(up):
    node = up(1, memory="512MiB")
    node.sql(SERIES)
    for day in range(10):
        fill_day(node, day, 100_000, f"'pod-{day}-' || n")
        if day % 5 == 4:
            # A restart frees the series of the days before, as the passing of time does.
            node.sql("CHECKPOINT")
            node.stop()
            node.start()
    with broken_by(errors.OutOfMemory, "series"):
        node.sql("""CREATE MATERIALIZED VIEW m WITH (timescaledb.continuous) AS
            SELECT time_bucket('10 minutes', time), device, sum(v) FROM r GROUP BY 1, 2""")
        node.sql("CALL refresh_continuous_aggregate('m', NULL, NULL)")


@known_under_load("an idle cursor keeps its query's memory")
def test_idle_cursors_leave_memory_for_other_queries(up):
    node = up(1, memory="512MiB")
    node.sql(SERIES.replace("v float8", "v text"))
    node.sql("INSERT INTO r SELECT to_timestamp(n), 'd', repeat(md5(n::text), 30) FROM generate_series(1, 50000) n")
    query = "SELECT * FROM r ORDER BY v"
    with node.connect() as db, broken_by(errors.OutOfMemory):
        for number in range(10):
            db.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR {query}; FETCH c{number}")
