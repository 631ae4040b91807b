"""The two commands that bring their own data: `bench` and `demo`."""

import json
import re
from pathlib import Path

from harness import trefoil
from harness.readings import LAYOUTS


def test_a_tiny_benchmark_checks_its_answers_and_finds_none_wrong(cluster):
    sizes = ["--turbines=12", "--sites=6", "--shards=3", "--history=2m", "--panel-rate=20"]
    times = ["--warmup=1s", "--duration=5s"]
    load = [*sizes, *times, "--analyst-rate=5"]
    report = json.loads(trefoil("bench", "--url", cluster.url, "--json", *load).stdout)
    assert report["valid"] and report["wrong_answers"] == 0
    assert report["panels"]["checked"] > 0 and report["table_rows"] > 0
    assert report["studies"]["checked"] > 0
    cluster.verify()


def test_answers_stay_right_through_a_backfill_and_on_a_node_that_lags(cluster):
    faults = f"{Path(__file__).parent.parent}/scripts/fault.sh {cluster.dir}"
    load = ["--turbines=12", "--sites=6", "--shards=3", "--history=2m", "--panel-rate=20"]
    load += ["--warmup=0s", "--duration=2s", "--ingest=copy", "--scenario=backfill,lag"]
    done = trefoil("bench", "--url", cluster.url, "--json", "--fault-command", faults, *load)
    report = json.loads(done.stdout)
    assert report["valid"] and report["panels"]["checked"] > 0
    figures = {figure["name"]: figure["value"] for figure in report["trials"][0]["figures"]}
    assert figures["hours resent"] > 0
    assert any("apply their logs 2s late" in log.read_text() for log in cluster.dir.glob("*/log"))
    cluster.verify()


def test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up(unstarted):
    cluster = unstarted()
    # On a busy machine any replica may be late, and the router is then right to go to another.
    patient = {"TREFOIL_TOLERATED_WAIT": "1m"}
    done = trefoil("demo", "--once", "--dir", cluster.dir, "--base-port", cluster.base_port, env=patient)
    assert sorted(re.findall(r"(by_\w+) .*← chosen", done.stdout)) == sorted(LAYOUTS), done.stdout
    assert "(0 rows" not in done.stdout
    assert cluster.running() == []
