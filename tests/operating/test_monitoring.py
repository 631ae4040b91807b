"""The metrics, the log of slow queries, and the totals by kind of query."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError

import psycopg
import pytest

from harness import readings, wait_until
from harness.metrics import fetch, promtool, scrape, total
from harness.readings import grid

ALERTS = Path(__file__).parents[2] / "docs/alerts.yml"
PHASES = ["admission", "worker", "snapshot", "planning", "routing", "running", "sending"]


def test_the_metrics_count_what_clients_did_and_pass_promtool(shared_cluster):
    cluster, nodes = shared_cluster, shared_cluster.nodes
    # A name that would break the format if it were not escaped.
    table = '"odd ""name"" \\ of\nreadings"'
    cluster.sql(readings.create(table))
    readings.copy(cluster, grid(50), table)
    cluster.sql("CHECKPOINT")
    before = total(nodes, "queries_total", outcome="finished")
    for layout, times in {"by_time": 1, "by_region": 2, "by_sensor": 3}.items():
        for _ in range(times):
            cluster.node(2).sql(f"SELECT site, avg(value) FROM {table} GROUP BY site", layout=layout)
        assert total(nodes, "layout_scans_total", layout=layout, table=r"odd \"name\" \\ of\nreadings") == times
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.sql("SELECT 1 / 0")

    assert total(nodes, "queries_total", outcome="finished") == before + 6
    assert total(nodes, "query_wait_seconds_bucket", le="+Inf") == before + 6
    assert total(nodes, "queries_total", outcome="failed") == 1
    assert total(nodes, "rows_written_total") == len(grid(50))
    assert total(nodes, "writes_total", outcome="saved") == total(nodes, "write_wait_seconds_count") == 1
    wait_until(lambda: total(nodes, "replicas", state="ready") == 12 and total(nodes, "leaders") == 4, "all are ready")
    assert total(nodes, "catalog_leader") == 1 and total(nodes, "elections_total", group="catalog") >= 1
    for name, labels in [("fsync_seconds_count", {"file": "log"}), ("fsync_seconds_count", {"file": "replica"})]:
        assert all(total([node], name, **labels) > 0 for node in nodes)
    for name in ["cache_misses_total", "stored_bytes", "memory_bytes", "cpu_seconds_total", "disk_free_bytes"]:
        assert total(nodes, name) > 0, name

    for node in nodes:
        promtool("check", "metrics", input=scrape(node))
    promtool("check", "rules", ALERTS)
    named = set(re.findall(r"\btrefoil_\w+", ALERTS.read_text())) - {"trefoil_certificate_left_seconds"}
    assert named <= set(re.findall(r"^\w+", scrape(nodes[0]), re.M))


def test_a_slow_query_is_logged_with_where_its_time_went_and_is_in_the_totals(up):
    cluster = up(log_format="json", slow_query="1s")
    cluster.sql(readings.create())
    readings.copy(cluster, grid(2))
    for node in cluster.nodes:
        (node.data / "apply-delay").write_text("2000")
    wait_until(lambda: all("apply-delay" in node.log() for node in cluster.nodes), "every node lags")
    readings.copy(cluster, grid(range(2, 3)))
    wait_until(lambda: total(cluster.nodes, "apply_lag_seconds") > 0, "the lag shows")
    readings.copy(cluster, grid(range(3, 4)))
    query = "SELECT count(*) FROM readings WHERE site = '{}'"
    for site in ["s001", "s002", "s003"]:
        assert cluster.node(2).value(query.format(site)) == 32

    lines = [json.loads(line) for line in cluster.node(2).log().splitlines()]
    [logged] = [line for line in lines if line.get("sql") == query.format("s001")]
    assert (logged["target"], logged["outcome"], logged["user"]) == ("trefoil::slow_query", "finished", "trefoil")
    assert logged["mostly"] == "running"
    assert logged["slowest_node"] in [1, 2, 3] and 0 < logged["slowest_node_ms"] <= logged["running_ms"]
    assert sum(logged[f"{phase}_ms"] for phase in PHASES) == pytest.approx(logged["total_ms"], abs=0.01)

    [row] = cluster.node(3).sql("SELECT * FROM system.slow_queries WHERE id = %s", [logged["id"]])
    assert (row.node, row.phase, row.running_ms) == (2, "running", logged["running_ms"])
    totals = cluster.node(3).sql("SELECT * FROM system.query_totals WHERE kind = %s", [query.replace("'{}'", "?")])
    assert {row.node for row in totals} == {2} and sum(row.queries for row in totals) == 3
    assert sum(row.slow for row in totals) >= 1 and sum(row.running_ms for row in totals) >= logged["running_ms"]


def test_a_node_without_a_majority_still_says_what_is_wrong(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(2))
    cluster.kill(cluster.nodes[1:])
    survivor = cluster.node(1)
    wait_until(lambda: total([survivor], "groups_without_leader") == 5, "the catalog and four partitions have none")
    # Those with parameters are refused when they are prepared, and never run.
    statements = [("SELECT count(*) FROM readings", None), ("SELECT count(*) FROM readings WHERE site = %s", ["s"])]
    statements.append(readings.insert_statement(grid(1)))
    with ThreadPoolExecutor() as threads:
        errors = [attempt.exception() for attempt in [threads.submit(survivor.sql, *it) for it in statements]]
    assert [error.sqlstate for error in errors] == ["57P03"] * 3
    assert total([survivor], "queries_total", outcome="refused") == 2
    assert total([survivor], "writes_total", outcome="refused") == 1
    assert total([survivor], "peers_suspected") == 2
    assert re.search(r'a query was refused .*mostly="snapshot".*FROM readings', survivor.log())
    assert survivor.value("SELECT DISTINCT phase FROM system.slow_queries WHERE state = 'refused'") == "snapshot"


def test_metrics_need_a_reader_and_a_reader_sees_only_its_own_queries(up):
    cluster = up(1, secure=True, slow_query="0s")
    node = cluster.node(1)
    node.sql("CREATE USER nobody PASSWORD 'n'; CREATE USER reading PASSWORD 'r' IN ROLE reader")
    for login, status in [({}, 401), ({"user": "reading", "password": "wrong"}, 401), ({"user": "nobody", "password": "n"}, 403)]:
        with pytest.raises(HTTPError) as refusal:
            fetch(node, "/metrics", **login)
        assert refusal.value.code == status
    assert b"trefoil_certificate_left_seconds{" in fetch(node, "/metrics", "reading", "r").read()

    node.sql("SELECT 1 AS of_the_admin")
    with node.connect(user="reading", password="r") as reader:
        reader.execute("SELECT 2 AS of_the_reader")
        for table, column in [("slow_queries", "sql"), ("query_totals", "kind")]:
            texts = f"SELECT string_agg({column}, ' ') FROM system.{table}"
            assert re.findall(r"of_the_\w+", reader.execute(texts).fetchone()[0]) == ["of_the_reader"]
            assert sorted(re.findall(r"of_the_\w+", node.value(texts))) == ["of_the_admin", "of_the_reader"]
