"""A query over few bytes takes a node's memory and threads only within limits, however uneven its rows are."""

import contextlib

import psycopg
import pytest

from harness import container
from harness.cluster import stats_in


def seconds_of(cluster, *threads):
    """The processor time of the first node's threads with these names. The others' grows with any wait."""
    stats = map(str.split, stats_in(f"/proc/{cluster.node(1).pid}/task"))
    return sum(int(stat[13]) + int(stat[14]) for stat in stats if stat[1].strip("()") in threads) / 100


def load_notes(cluster, rows, longest):
    """Each turbine's first note is its greatest, and only that row has a `remark`."""
    cluster.sql("CREATE TABLE events (time timestamptz, turbine text, note text, remark text, PRIMARY KEY (time, turbine))")
    cluster.sql(f"""
        INSERT INTO events SELECT timestamptz '2026-01-01' + i * interval '0.1 second', 't' || i % 2, 'note ' || i
        FROM generate_series(1, {rows}) i""")
    cluster.sql(f"INSERT INTO events SELECT '2026-01-01', 't' || i, t, t FROM generate_series(0, 1) i, repeat('z', {longest}) t")


@pytest.mark.parametrize("plan_cache", ["on", "off"])
@pytest.mark.parametrize(
    "call, greatest",
    [
        ("max(note) OVER ()", 15_002),
        ("max(note) OVER (PARTITION BY turbine ORDER BY time)", 15_002),
        ("first(note, time) OVER (PARTITION BY turbine ORDER BY time DESC ROWS BETWEEN 1 FOLLOWING AND 9000 FOLLOWING)", 15_000),
        ("lag(remark) IGNORE NULLS OVER (PARTITION BY turbine ORDER BY time)", 15_000),
    ],
)
def test_one_long_text_as_the_result_of_every_frame_stays_within_the_node(small, call, greatest, plan_cache):
    load_notes(small, 15_000, 300_000)
    try:
        query = f"SELECT count(*) FROM (SELECT {call} AS most FROM events) x WHERE most > 'y'"
        assert small.value(query, plan_cache=plan_cache) == greatest
    except psycopg.errors.OutOfMemory:
        assert call != "max(note) OVER ()"
    container.check_peaks(small)


def test_a_cached_plan_leaves_slow_statistics_to_a_worker(up):
    cluster = up(1, threads=2)
    cluster.sql("CREATE TABLE r (time timestamptz, k int, v float8, n bigint, PRIMARY KEY (time, k))")
    cluster.sql("""
        INSERT INTO r SELECT timestamptz '2026-01-01' + i / 100 * interval '1 second', i % 100,
                             CASE WHEN i % 2 = 0 THEN 1e300 ELSE 1e-300 END, i
        FROM generate_series(0, 17999) i""")
    calls = ", ".join(f"corr(v, v) FILTER (WHERE n > {i})" for i in range(14))
    query = f"SELECT k / 2, {calls} FROM (SELECT n, v, row_number() OVER (ORDER BY n) AS k FROM r) x GROUP BY 1"

    # A worker does this work, since it can be killed. The node could not be stopped in the middle of it.
    run_plans = ["query", "scan", "analyst", "template"]
    before = seconds_of(cluster, *run_plans)
    assert len(cluster.sql(query)) == 9001
    assert seconds_of(cluster, *run_plans) - before < 2


def test_a_chart_with_many_statistics_leaves_the_threads_of_clients_free(up):
    cluster = up(1, threads=2, memory="1GiB", query_memory="153MiB")
    cluster.sql("CREATE TABLE r (time timestamptz, turbine int, sensor int, v float8, PRIMARY KEY (time, turbine, sensor))")
    cluster.sql("""
        INSERT INTO r SELECT timestamptz '2026-01-01' + i / 100 * interval '1 second', i % 100 / 2, i % 2, sqrt(i + 0.1::float8)
        FROM generate_series(0, 179999) i""")
    calls = ", ".join(f"corr(v, v * 1.{i}1)" for i in range(130))

    # Those threads notice the time-out, so they must be free for it.
    before = seconds_of(cluster, "query")
    with cluster.connect(options="-c statement_timeout=8s") as connection:
        with contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
            connection.execute(f"SELECT time_bucket('1 second', time), turbine, {calls} FROM r GROUP BY 1, 2 ORDER BY 3 LIMIT 1")
    assert seconds_of(cluster, "query") - before < 3
