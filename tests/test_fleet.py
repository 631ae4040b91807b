"""The two commands that bring their own data: `bench` and `demo`."""

import json
import re

from harness import trefoil
from harness.readings import LAYOUTS


def test_a_tiny_benchmark_checks_its_answers_and_finds_none_wrong(cluster):
    sizes = ["--turbines=12", "--sites=6", "--shards=3", "--history=2m", "--panel-rate=20"]
    times = ["--warmup=1s", "--duration=5s"]
    report = json.loads(trefoil("bench", "--url", cluster.url, "--json", *sizes, *times).stdout)
    assert report["valid"] and report["wrong_answers"] == 0
    assert report["panels"]["checked"] > 0 and report["table_rows"] > 0
    cluster.verify()


def test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up(unstarted):
    cluster = unstarted()
    done = trefoil("demo", "--once", "--dir", cluster.dir, "--base-port", cluster.base_port)
    assert sorted(re.findall(r"(by_\w+) .*← chosen", done.stdout)) == sorted(LAYOUTS), done.stdout
    assert "(0 rows" not in done.stdout
    assert cluster.running() == []
