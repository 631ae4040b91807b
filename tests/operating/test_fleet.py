"""The two commands that bring their own data: `bench` and `demo`."""

import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg

from harness import PATIENCE, listing, trefoil, wait_until
from harness.command import spawn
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


VARIED = ["--panels=varied", "--turbines=12", "--sites=6", "--shards=3", "--history=7m"]
VARIED += ["--panel-rate=40", "--warmup=0s", "--json"]


def test_varied_panels_are_all_answered_and_pass_both_checks(cluster):
    # Dashboards have their drop-downs in every other refresh, so only two refreshes are sure to have one.
    done = trefoil("bench", "--url", cluster.url, *VARIED, "--duration=20s", "--analyst-rate=2")
    report = json.loads(done.stdout)
    assert report["valid"] and report["setup"]["clocks"] == "uneven"
    assert report["misses"] == [] and "not compared" not in done.stderr, done.stderr
    assert report["panels"]["checked"] > 0 and report["panels"]["compared_with_scan"] > 0
    classes = {row["class"] for row in report["classes"] if row["count"] > 0}
    assert classes == {"turbine", "site", "region", "model", "fleet", "drop_down"}
    offsets = "SELECT count(DISTINCT time - date_trunc('second', time)) FROM readings"
    assert cluster.value(offsets) > 100


def test_several_drivers_load_play_and_check_one_table(cluster):
    def bench(duty, part, *more, check=True):
        # With this many turbines, loaders take several steps, and wait for one another.
        sizes = ["--panels=varied", "--turbines=40", "--sites=3", "--shards=2", "--history=30m", "--seed=5", "--json"]
        return trefoil("bench", "--url", cluster.url, *sizes, f"--duty={duty}", f"--part={part}", *more, check=check)

    bench("create", "1/1")
    play = ["--panel-rate=40", "--pools=3", "--warmup=0s", "--duration=10s", "--check-time=10s"]
    with ThreadPoolExecutor() as threads:
        list(threads.map(bench, ["load", "load"], ["1/2", "2/2"]))
        runs = threads.map(lambda *it: bench(*it, *play), ["lead", "watch"], ["1/2", "2/2"])
        leader, watcher = [json.loads(run.stdout) for run in runs]
    assert leader["valid"] and leader["panels"]["checked"] > 0 and leader["history"]["rows"] < leader["table_rows"] / 2
    assert watcher["valid"] and watcher["panels"]["compared_with_scan"] > 0 and watcher["live"]["rows"] == 0
    assert 390 <= leader["panels"]["count"] + watcher["panels"]["count"] <= 430
    for part in "1/2", "2/2":
        bench("check", part)

    cluster.sql("DELETE FROM readings WHERE turbine = 'wt-000007' AND time < now() - interval '29 minutes'")
    assert sorted(bench("check", part, check=False).returncode != 0 for part in ["1/2", "2/2"]) == [False, True]


def test_mixed_panels_and_studies_of_every_kind_are_answered_and_pass_both_checks(cluster):
    mixed = ["--panels=mixed", *VARIED[1:], "--seed=3", "--duration=20s", "--analyst-rate=3"]
    done = trefoil("bench", "--url", cluster.url, *mixed)
    report = json.loads(done.stdout)
    assert report["valid"] and report["misses"] == [] and "not compared" not in done.stderr, done.stderr
    rows = report["classes"] + report["kinds"]
    checked = {row["class"] for row in rows if row["checked"] and row["compared_with_scan"]}
    panels = {"events", "latest", "beyond", "overlay", "totals", "calendar", "joins", "unions", "timeline"}
    for kinds in [panels, {"daily_peaks", "quantiles", "extract", "episodes", "after_events"}]:
        # Only one panel in five is sampled, and an empty answer names no snapshot.
        assert kinds <= {row["class"] for row in rows if row["count"]} and len(kinds & checked) >= 3


def test_joined_panels_and_studies_are_answered_and_pass_both_checks_while_events_are_logged(cluster):
    joined = ["--panels=joined", *VARIED[1:], "--seed=3", "--duration=20s", "--analyst-rate=3"]
    done = trefoil("bench", "--url", cluster.url, *joined)
    report = json.loads(done.stdout)
    assert report["valid"] and report["misses"] == [] and "not compared" not in done.stderr, done.stderr
    rows = report["classes"] + report["kinds"]
    checked = {row["class"] for row in rows if row["checked"] and row["compared_with_scan"]}
    panels = {"rated", "limits", "forecast", "revenue", "during", "outside", "logbook"}
    for kinds in [panels, {"earnings", "worst_forecasts", "lead_up", "availability", "overheating"}]:
        assert kinds <= {row["class"] for row in rows if row["count"]} and len(kinds & checked) >= 2


def test_varied_panels_void_the_run_when_somebody_changes_the_assets_behind_its_back(cluster):
    with ThreadPoolExecutor() as threads:
        run = threads.submit(trefoil, "bench", "--url", cluster.url, *VARIED, "--duration=10s", "--seed=1", check=False)

        def has_assets():
            exists = "SELECT count(*) FROM pg_tables WHERE tablename = 'fleet_assets'"
            return cluster.value(exists) and cluster.value("SELECT count(*) FROM fleet_assets")

        wait_until(has_assets, "the benchmark has saved its assets")
        unlabelled = "SELECT registered, turbine, '', '', '', '' FROM fleet_assets"
        cluster.sql("ALTER TABLE fleet_assets SET (on_duplicate = 'replace')")
        cluster.sql(f"INSERT INTO fleet_assets {unlabelled}")
        done = run.result()
    report = json.loads(done.stdout)
    assert done.returncode != 0 and not report["valid"]
    assert all("fleet_assets" in example for example in report["wrong_examples"])


def test_answers_stay_right_through_a_backfill_and_on_a_node_that_lags(cluster):
    faults = f"{Path(__file__).parents[2]}/scripts/fault.sh {cluster.dir}"
    load = ["--turbines=12", "--sites=6", "--shards=3", "--history=2m", "--panel-rate=20"]
    load += ["--warmup=0s", "--duration=2s", "--ingest=copy", "--scenario=backfill,lag"]
    done = trefoil("bench", "--url", cluster.url, "--json", "--fault-command", faults, *load)
    report = json.loads(done.stdout)
    assert report["valid"] and report["panels"]["checked"] > 0
    figures = {figure["name"]: figure["value"] for figure in report["trials"][0]["figures"]}
    assert figures["hours resent"] > 0
    assert any("apply their logs 2s late" in log.read_text() for log in listing(cluster.dir, "*/log"))
    cluster.verify()


def test_the_demo_asks_about_its_history_however_long_ago_it_was_loaded(unstarted):
    cluster = unstarted()
    output, flags = cluster.dir / "demo.log", ["--dir", cluster.dir, "--base-port", cluster.base_port]
    demo = spawn("demo", "--once", "--turbines", 16, "--history", "5m", *flags, output=output)
    cluster.processes.append(demo)
    wait_until(lambda: "rows of history" in output.read_text(), "the history is loaded", 3 * PATIENCE)
    demo.send_signal(signal.SIGSTOP)
    loaded = datetime.now(UTC)
    time.sleep(2)
    demo.send_signal(signal.SIGCONT)
    assert demo.wait(3 * PATIENCE) == 0, output.read_text()
    [second] = re.findall(r"WHERE time >= '(.*)'", output.read_text())
    assert datetime.fromisoformat(second) <= loaded - timedelta(minutes=1)
    assert "(0 rows" not in output.read_text()


def test_the_demo_goes_on_writing_after_a_password_is_set_and_outlives_its_table(unstarted):
    cluster = unstarted()
    output, flags = cluster.dir / "demo.log", ["--dir", cluster.dir, "--base-port", cluster.base_port]
    demo = spawn("demo", "--turbines", 16, "--history", "2m", *flags, output=output)
    cluster.processes.append(demo)
    wait_until(lambda: "Your turn" in output.read_text(), "the tour has ended", 3 * PATIENCE)
    cluster.sql("ALTER USER trefoil PASSWORD 'chosen'")
    with psycopg.connect(cluster.node(1).url, password="chosen", autocommit=True) as connection:
        [later] = connection.execute("SELECT now() + interval '2 seconds'").fetchone()
        newer = "SELECT count(*) FROM readings WHERE time > %s"
        wait_until(lambda: connection.execute(newer, [later]).fetchone()[0], "the fleet has written again")
        connection.execute("DROP TABLE readings")
        wait_until(lambda: "the fleet has stopped writing" in output.read_text(), "the fleet has given up")
        assert connection.execute("SELECT count(*) FROM system.nodes").fetchone() == (3,)
    demo.terminate()
    assert demo.wait(PATIENCE) == 0, output.read_text()


def test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up(unstarted):
    cluster = unstarted()
    # On a busy machine any replica may be late, and the router is then right to go to another.
    patient = {"TREFOIL_TOLERATED_WAIT": "1m"}
    done = trefoil("demo", "--once", "--dir", cluster.dir, "--base-port", cluster.base_port, env=patient)
    assert sorted(re.findall(r"(by_\w+) .*← chosen", done.stdout)) == sorted(LAYOUTS), done.stdout
    assert "(0 rows" not in done.stdout
    assert cluster.running() == []
