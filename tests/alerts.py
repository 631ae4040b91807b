"""Makes each alert of docs/alerts.yml fire, in a real Prometheus that scrapes a running cluster.

    python tests/alerts.py [--speed 10] [--at-once 3] [FAULT ...]

Each fault gets a cluster of its own, with writers and a dashboard. Its alerts must be quiet before the fault and
fire during it. The fault `none` shows that no alert fires on a healthy cluster. `--speed` divides the rules' times and
the scrape interval, and changes no threshold; with `--speed 1` they are as shipped, and a fault takes some minutes.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import Cluster, Load, listing, ports, readings, system, wait_until
from harness.fsync import Fsyncs
from harness.waiting import is_passing

RULES = (Path(__file__).parents[1] / "docs/alerts.yml").read_text()
#: Seconds at full length: the usual interval of scrapes, and longer than any rule needs to fire.
SCRAPE, LONGEST = 15, 420
PANEL = "SELECT site, avg(value) FROM readings GROUP BY site"

FAULTS = {}


def fault(*alerts, **options):
    """Declares a fault, the alerts that it must cause, and the flags of its cluster."""

    def declare(function):
        FAULTS[function.__name__.replace("_", "-")] = (contextlib.contextmanager(function), set(alerts), options)

    return declare


@contextlib.contextmanager
def repeatedly(action, pause):
    """Calls `action` on another thread until the block ends, whatever passing errors it gets."""
    stop = threading.Event()

    def repeat():
        while not stop.wait(pause):
            try:
                action()
            except psycopg.Error as error:
                if not is_passing(error):
                    raise

    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        running.result()


@fault()
def none(cluster, fsyncs):
    yield


@fault("TrefoilNodeDown")
def one_node_killed(cluster, fsyncs):
    cluster.node(3).kill()
    yield


@fault("TrefoilNoLeader", "TrefoilWritesFailing", "TrefoilQueriesRefused")
def two_nodes_killed(cluster, fsyncs):
    cluster.kill(cluster.nodes[1:])
    yield


@fault("TrefoilFrequentElections")
def leaders_paused(cluster, fsyncs):
    def pause():
        with cluster.catalog_leader().paused():
            time.sleep(2)

    with repeatedly(pause, 1):
        yield


@fault("TrefoilReplicaLagging", "TrefoilPanelsSlow")
def applying_delayed(cluster, fsyncs):
    for node in cluster.nodes:
        (node.data / "apply-delay").write_text("1800")
    yield


@fault("TrefoilMergeDebt", buffer="4KiB")
def merges_stuck(cluster, fsyncs):
    with fsyncs.hanging("*/node-3/*.segment", threads="background"):
        yield


@fault("TrefoilSlowDisk")
def disk_slow(cluster, fsyncs):
    def stall():
        with fsyncs.hanging("*/node-3/*.raftlog"):
            time.sleep(0.3)

    with repeatedly(stall, 0.02):
        yield


@fault("TrefoilDiskNearlyFull")
def disk_filled(cluster, fsyncs):
    disk = shutil.disk_usage(cluster.dir)
    with open(cluster.dir / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, disk.free - disk.total // 12)
    yield


@fault("TrefoilZoneAtRisk")
def all_nodes_in_one_zone(cluster, fsyncs):
    for node in cluster.nodes:
        node.kill(signal.SIGTERM)
        node.start(env={"TREFOIL_ZONE": "a"})
        cluster.settle()
    yield


@fault("TrefoilRebuilding", nodes=4, grace="2s", log_tail="1KiB", copy_rate="16KiB")
def replicas_rebuilt_slowly(cluster, fsyncs):
    insert_series(cluster, 0, 2_000_000, turbine="n % 100", second="n / 100")
    cluster.sql("CHECKPOINT")
    cluster.node(4).kill()
    yield


@fault("TrefoilReplicaDamaged", scrub_interval="2s")
def file_damaged(cluster, fsyncs):
    cluster.sql("CHECKPOINT")
    for file in listing(cluster.node(3).data, "replicas/*/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            os.truncate(file, 10)
    yield


@fault("TrefoilMemoryShort", memory="512MiB")
def too_many_series(cluster, fsyncs):
    def add_series(firsts=iter(range(0, 10**8, 100_000))):
        if cluster.value("SELECT min(memory_bytes) FROM system.nodes") < 0.97 * 512 * 2**20:
            insert_series(cluster, next(firsts), 100_000, turbine="md5(n::text)", second="0")

    with repeatedly(add_series, 0.1):
        yield


def insert_series(cluster, first, count, turbine, second):
    cluster.sql(f"""
        INSERT INTO readings
        SELECT '{readings.START}'::timestamptz - ({second} + 1) * interval '1 second', 'r', 's' || n % 20, 'm', 't' || {turbine}, 'x', sin(n)
        FROM generate_series({first}, {first + count - 1}) AS numbers(n)""")


@contextlib.contextmanager
def prometheus(cluster, port, speed):
    """Runs Prometheus on the cluster's nodes, and gives a function that lists the alerts that are firing."""
    shorten = lambda found: f"{found[1]}{round(int(found[2]) * {'m': 60, 'h': 3600}[found[3]] / speed)}s"
    (cluster.dir / "alerts.yml").write_text(re.sub(r"(\[|for: )(\d+)([mh])", shorten, RULES))
    interval = f"{round(1000 * SCRAPE / speed)}ms"
    targets = [f"127.0.0.1:{node.http_port}" for node in cluster.nodes]
    configuration = {
        "global": {"scrape_interval": interval, "evaluation_interval": interval},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "trefoil", "static_configs": [{"targets": targets}]}],
    }
    (cluster.dir / "prometheus.yml").write_text(json.dumps(configuration))
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address=127.0.0.1:{port}"]
    process = subprocess.Popen([system.find("usr/bin/prometheus"), *flags, "--log.level=error"], cwd=cluster.dir)

    def ask(path):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/api/v1/{path}") as reply:
            return json.load(reply)["data"]

    def has_scraped_all():
        with contextlib.suppress(OSError):
            return [target["health"] for target in ask("targets")["activeTargets"]] == ["up"] * len(targets)

    try:
        wait_until(has_scraped_all, "Prometheus has scraped every node")
        firing = lambda: [alert for alert in ask("alerts")["alerts"] if alert["state"] == "firing"]
        yield lambda: {alert["labels"]["alertname"]: alert["annotations"]["summary"] for alert in firing()}
    finally:
        process.terminate()
        process.wait()


def show(name, speed, folder):
    """Runs one fault, and says whether its alerts behaved."""
    inflict, expected, options = FAULTS[name]
    with contextlib.ExitStack() as stack:
        base_port, fsyncs = stack.enter_context(ports.claim()), Fsyncs(folder)
        cluster = Cluster(folder / "cluster", base_port, **{"nodes": 3, "threads": 2} | options)
        stack.callback(cluster.close)
        cluster.start(env=fsyncs.env).sql(readings.create())
        firing = stack.enter_context(prometheus(cluster, base_port + 4 * len(cluster.nodes), speed))
        stack.enter_context(Load(cluster.nodes[:1])).advance()
        stack.enter_context(repeatedly(lambda: cluster.node(1).sql(PANEL), 0.1))
        early, fired = expected & firing().keys(), {}
        with inflict(cluster, fsyncs):
            began = time.monotonic()
            while time.monotonic() - began < LONGEST / speed + 120 * bool(expected) and not (expected and expected <= fired.keys()):
                for alert, summary in firing().items():
                    fired.setdefault(alert, f"after {time.monotonic() - began:.0f} s: {summary}")
                time.sleep(0.2)

    lines = [f"  {alert}{'' if alert in expected else ' (also)'} {how}" for alert, how in fired.items()]
    lines += [f"  {alert} fired before the fault" for alert in early] + [f"  {alert} did not fire" for alert in expected - fired.keys()]
    is_right = not early and (expected <= fired.keys() if expected else not fired)
    print("\n".join([f"{name}: {'ok' if is_right else 'FAILED'}", *lines]), flush=True)
    return is_right


def show_apart(name, speed):
    """Runs one fault in a process of its own. The one that fills a disk gets a small one, in a namespace of its own."""
    with tempfile.TemporaryDirectory(prefix="trefoil-alerts-") as folder:
        command = [sys.executable, __file__, name, f"--speed={speed}", f"--folder={folder}"]
        if name == "disk-filled":
            mount = f'mount -t tmpfs -o size=1g tmpfs {folder} && exec "$@"'
            command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh", *command]
        return subprocess.run(command).returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--speed", type=float, default=10)
    parser.add_argument("--at-once", type=int, default=3)
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.folder:
        return show(*arguments.faults, arguments.speed, arguments.folder)
    covered = set().union(*(alerts for _, alerts, _ in FAULTS.values()))
    assert covered == set(re.findall(r"alert: (\w+)", RULES)), "every alert needs a fault"
    with ThreadPoolExecutor(arguments.at_once) as threads:
        return all([*threads.map(lambda name: show_apart(name, arguments.speed), arguments.faults or FAULTS)])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
