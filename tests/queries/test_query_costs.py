"""What a query is priced at, where that sends it, and who is refused under overload."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import readings, wait_until

PANEL = "SELECT count(*) FROM readings WHERE time > now() - interval '3 days'"
ENDLESS = "SELECT max(n % 7) FROM generate_series(1, 1000000000000000) AS numbers(n)"


@pytest.mark.parametrize("stuck", [5, 14])
def test_dashboards_slow_queries_are_refused_while_their_panels_and_an_analyst_go_on(up, stuck):
    cluster = up(threads=2)
    cluster.sql(readings.create())
    rows = readings.grid(2)
    readings.copy(cluster, rows)
    node = cluster.node(1)

    with ThreadPoolExecutor(stuck + 3) as threads, ExitStack() as stack:
        analyst, viewer, *pool = [stack.enter_context(node.connect()) for _ in range(stuck + 2)]

        def refresh(connection):
            assert connection.execute(PANEL).fetchone() == (len(rows),)

        for connection in 2 * [viewer, *pool]:
            refresh(connection)
        study, *slow = [threads.submit(it.execute, ENDLESS) for it in [analyst, *pool]]
        for connection in [analyst, *pool]:
            stack.callback(connection.cancel_safe)

        def are_all_but_two_refused():
            refresh(viewer)
            assert viewer.execute("SELECT count(cpu_seconds) FROM system.nodes").fetchone()[0] > 0
            return sum(query.done() for query in slow) >= len(slow) - 2

        wait_until(are_all_but_two_refused, "the node keeps only two of its dashboards' slow queries")
        for query in [query for query in slow if query.done()]:
            with pytest.raises(psycopg.errors.InsufficientResources, match="dearest of its queries"):
                query.result()
        assert not study.done()


def test_a_price_follows_the_window_the_summaries_and_the_cached_tiles(up):
    # On a busy machine any replica may be late, and the router is then right to go to another.
    cluster = up(tolerated_wait="1m")
    cluster.sql(readings.create(shards=1))
    cluster.sql(f"""
        INSERT INTO readings
        SELECT '{readings.START}'::timestamptz + n / 400 * interval '1 second',
               'r', 's', 'm', 't' || n % 40, 'x' || n / 40 % 10, n % 1000
        FROM generate_series(0, 1439999) AS numbers(n)""")
    cluster.sql("CHECKPOINT")

    def query(measure, seconds):
        window = f"time >= '{readings.at(0)}' AND time < '{readings.at(seconds)}'"
        return f"SELECT {measure} FROM readings WHERE sensor IN ('x1', 'x2', 'x3') AND {window}"

    def explain(sql, node=1, **settings):
        plan = "\n".join(line for (line,) in cluster.node(node).sql(f"EXPLAIN {sql}", **settings))
        prices = {layout: float(ms) for layout, ms in re.findall(r"(by_\w+) ([\d.]+) ms", plan)}
        return re.search(r"chosen: (\w+)", plan)[1], prices

    dear = query("stddev(value / 3)", 3600)
    chosen, cold = explain(dear)
    assert chosen == min(cold, key=cold.get) == "by_sensor"
    assert explain(query("stddev(value / 3)", 300))[1][chosen] < cold[chosen] / 4
    summarised = query("avg(value)", 3600)
    assert explain(summarised)[1][chosen] < explain(summarised, shortcuts="off")[1][chosen] / 4

    # A node keeps a panel on the replica where it has left its tiles, though another would have been cheaper.
    answer = cluster.sql(dear, shortcuts="off")
    for node in (1, 2, 3):
        assert cluster.node(node).sql(dear, layout="by_region") == answer
        chosen, warm = explain(dear, node)
        assert chosen == "by_region" and warm[chosen] < cold[chosen] / 4
        assert "because: it has this scan's tiles" in str(cluster.node(node).sql(f"EXPLAIN {dear}"))
        assert cluster.node(node).sql(dear) == answer
        read = "SELECT layouts FROM system.queries WHERE sql LIKE 'SELECT stddev%' ORDER BY started DESC LIMIT 1"
        assert cluster.node(node).value(read) == "by_region"
    assert explain(dear, tiles="off")[0] == "by_sensor"
