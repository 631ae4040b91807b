#!/usr/bin/env python3
"""Runs the benchmark on this host, and says where the time went in each of its phases.

    time_spent.py record FOLDER [arguments of trefoil bench]
    time_spent.py report FOLDER
    time_spent.py fold FOLDER STAGE >FILE     the stacks of a stage, for stacks.py

`record` runs bench.sh, whose variables apply, and needs Linux's `perf` and the right to profile the whole host.
Nothing else should run there. `report` needs the programs that ran to be still in place.
"""

import csv
import http.client
import io
import json
import math
import os
import re
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import stacks

Record = dict[str, Any]
Span = tuple[float, float]

NODES = range(1, int(os.environ.get("NODES", "6")) + 1)
HERTZ = 49
PHASES = ["admission", "worker", "snapshot", "planning", "routing", "running", "sending"]
# A varied panel's scope and the dearest state that it keeps, each by the first of these that matches its text.
SCOPES = {
    "turbine": re.compile(r"'wt-|\(wt-|'serial_number "),
    "site": re.compile(r"(WHERE|AND) (site|farm) |chosen\(site\)"),
    "region": re.compile(r"(WHERE|AND) (region|area) |chosen\(region\)"),
    "model": re.compile(r"(WHERE|AND) (model|product) |chosen\(model\)"),
    "fleet": re.compile(""),
}
STATES = {
    "percentile": re.compile("approx_percentile"),
    "distinct values": re.compile(r"count\(DISTINCT (?!turbine)"),
    "distinct turbines": re.compile("DISTINCT"),
    "test or formula on the value": re.compile(r"value [-<>*/B]|(abs|greatest)\(value"),
    "plain": re.compile(""),
}


def ask(node: int, path: str, sql: str | None = None) -> str:
    port = int(os.environ.get("BASE_PORT", "5432")) + 4 * (node - 1) + 1
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}", sql.encode() if sql else None, 5) as reply:
        return str(reply.read().decode())


def host_counters(folder: Path) -> Record:
    """Totals since the host started, and each thread's node, name, seconds on a core and seconds queued for one."""
    ticks = [int(count) / os.sysconf("SC_CLK_TCK") for count in Path("/proc/stat").read_text().split()[1:9]]
    disks = [[int(count) for count in stat.read_text().split()] for stat in Path("/sys/block").glob("*/stat")]
    totals = {
        "cores idle": ticks[3],
        "cores idle for the disk": ticks[4],
        "cores stolen": ticks[7],
        "MB/s sent": int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()) / 1e6,
        "packets/s": int(Path("/sys/class/net/lo/statistics/tx_packets").read_text()),
        "MB/s read": sum(disk[2] for disk in disks) * 512 / 1e6,
        "MB/s written": sum(disk[6] for disk in disks) * 512 / 1e6,
        "% disk busy": max(disk[9] for disk in disks) / 10,
    }
    nodes = {file.read_text().strip(): file.parent.name for file in folder.glob("*/cluster/node-*/pid")}
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            parent = (process / "stat").read_text().rpartition(")")[2].split()[1]
            if node := nodes.get(process.name) or nodes.get(parent):
                for task in (process / "task").iterdir():
                    name = (task / "comm").read_text().strip() if process.name in nodes else "worker"
                    ran, queued, _ = (task / "schedstat").read_text().split()
                    threads[task.name] = [node, name.rstrip("-0123456789"), int(ran) / 1e9, int(queued) / 1e9]
        except OSError:
            pass  # It has ended.
    return {"totals": totals, "threads": threads}


def record(folder: Path, arguments: list[str]) -> int:
    folder.mkdir(parents=True)
    ended = threading.Event()

    def watch(name: str, seconds: float, look: Callable[..., object], *question: object) -> None:
        with open(folder / f"{name}.jsonl", "w") as samples:
            while not ended.wait(seconds):
                try:
                    print(json.dumps({"time": time.time(), "seen": look(*question)}), file=samples)
                except (OSError, http.client.HTTPException):
                    pass  # The node is down.

    watches: list[tuple[Any, ...]] = [("host", 2, host_counters, folder)]
    for node in NODES:
        watches.append((f"metrics-{node}", 2, ask, node, "metrics"))
        watches.append((f"queries-{node}", 4, ask, node, "sql?format=csv", "SELECT * FROM system.queries"))
        if node <= 2:
            sql = "SELECT * FROM system.replicas WHERE table_name = 'readings'"
            watches.append((f"replicas-{node}", 1 + node, ask, node, "sql?format=csv", sql))
    watchers = [threading.Thread(target=watch, args=it) for it in watches]
    perf = ["perf", "record", "-qagNB", "-ecpu-clock:I", f"-F{HERTZ}", "-kCLOCK_MONOTONIC", f"-o{folder}/perf.data"]
    bench = [str(Path(__file__).with_name("bench.sh")), "--save", f"{folder}/report.json", *arguments]
    clocks = {"boot": time.time() - time.monotonic()}
    try:
        for watcher in watchers:
            watcher.start()
        environment = os.environ | {"TMPDIR": str(folder)}
        with subprocess.Popen([*perf, "--", *bench], env=environment, stderr=subprocess.PIPE, text=True) as run:
            for line in run.stderr or []:
                sys.stderr.write(line)
                if " loading " in line:
                    clocks.setdefault("loading", time.time())
    finally:
        ended.set()
    (folder / "clocks.json").write_text(json.dumps(clocks))
    return run.returncode


def samples(folder: Path, name: str, span: Span) -> list[list[Record]]:
    """Those of each source, if it has at least two."""
    files = [map(json.loads, file.read_text().splitlines()) for file in sorted(folder.glob(f"{name}*.jsonl"))]
    during = [[it for it in file if span[0] <= it["time"] <= span[1]] for file in files]
    return [it for it in during if len(it) > 1]


def rows(sample: Record) -> list[Record]:
    return list(csv.DictReader(io.StringIO(sample["seen"])))


def ranks(values: Iterable[float], *shares: float) -> str:
    ordered = sorted(values) or [math.nan]
    return "/".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.1f}" for share in shares)


def listed(figures: Iterable[tuple[str, float]], digits: int = 2) -> str:
    return ", ".join(f"{name} {figure:.{digits}f}" for name, figure in figures)


def waits(stage: Record) -> Iterator[str]:
    named = [(it["class"], it) for it in stage["classes"]]
    named = [("all", stage["panels"]), *named, ("studies", stage["studies"]), ("writes", stage["writes"])]
    yield "p50/p99 ms: " + ", ".join(f"{name} {it['p50_ms']:.1f}/{it['p99_ms']:.0f}" for name, it in named)
    yield f"missed {stage['panels']['misses']} of {stage['panels']['count']}; p99 in each 10 s: " + " ".join(
        f"{it['p99_ms']:.0f}" for it in stage["windows"]
    )


def host(folder: Path, span: Span) -> Iterator[str]:
    [during] = samples(folder, "host", span)
    seconds = during[-1]["time"] - during[0]["time"]
    first, last = during[0]["seen"]["totals"], during[-1]["seen"]["totals"]
    yield listed(((name, (last[name] - first[name]) / seconds) for name in first), 1)
    ran: dict[str, float] = defaultdict(float)
    queued: dict[str, float] = defaultdict(float)
    for before, after in zip(during, during[1:], strict=False):
        for thread, (node, name, *now) in after["seen"]["threads"].items():
            then = before["seen"]["threads"].get(thread, [node, name, 0, 0])[2:]
            for key in node, name:
                ran[key] += (now[0] - then[0]) / seconds
                queued[key] += (now[1] - then[1]) / seconds
    shown = sorted((key for key in ran if ran[key] > 0.05), key=lambda key: (key.startswith("node-"), -ran[key]))
    yield "threads running/queued for a core: " + ", ".join(f"{it} {ran[it]:.2f}/{queued[it]:.1f}" for it in shown)
    syncs: dict[str, float] = defaultdict(float)
    for node in samples(folder, "metrics", span):
        for sign, sample in (-1, node[0]), (1, node[-1]):
            for total, file, value in re.findall(r'fsync_seconds_(sum|count){file="(\w+)"} (\S+)', sample["seen"]):
                syncs[f"{file} {total}"] += sign * float(value) / (node[-1]["time"] - node[0]["time"])
    yield "fsyncs, a second (their sum is in seconds): " + listed(sorted(syncs.items()), 1)


def profile(folder: Path, span: Span) -> Iterator[stacks.Sample]:
    """Threads that are not the nodes' have their names in brackets."""
    boot = json.loads((folder / "clocks.json").read_text())["boot"]
    [during] = samples(folder, "host", span)
    names = {thread: it[1] for sample in during for thread, it in sample["seen"]["threads"].items()}
    times = f"--time={span[0] - boot:.3f},{span[1] - boot:.3f}"
    for thread, (name, kernel, user) in stacks.read(folder / "perf.data", times):
        yield names.get(thread, f"({name})"), kernel, user


def processors(folder: Path, span: Span) -> Iterator[str]:
    kinds: Counter[str] = Counter()
    functions: Counter[str] = Counter()
    for thread, kernel, user in profile(folder, span):
        kinds["other threads, as the driver's" if thread.startswith("(") else stacks.kind_of_work(kernel)] += 1
        functions.update([] if thread.startswith("(") else (kernel + user)[:1])
    for title, counts in ("cores", kinds), ("by function", functions):
        yield f"{title}: " + listed((name, it / HERTZ / (span[1] - span[0])) for name, it in counts.most_common(8))


def answers(folder: Path, span: Span) -> list[Record]:
    """The panels that the nodes remembered as finished, by their wait. Each look shows the seconds before it."""
    seen = [row for node in samples(folder, "queries", span) for it in node for row in rows(it)]
    during = (it for it in seen if datetime.fromisoformat(it["started"]).timestamp() >= span[0])
    panels = {it["id"]: it for it in during if it["state"] == "finished" and it["class"] != "analyst"}
    return sorted((it for it in panels.values() if "system." not in it["sql"]), key=lambda it: float(it["duration_ms"]))


def queries(folder: Path, span: Span) -> Iterator[str]:
    panels = answers(folder, span)
    slowest = panels[len(panels) * 99 // 100 :]
    groups = {plan: [it for it in panels if it["plan"] == plan] for plan in ["cached", "new"]}
    for name, group in (groups | {"slowest 1%": slowest}).items():
        columns = {it: [float(row.get(f"{it}_ms") or 0) for row in group] for it in ["duration", *PHASES, "replica_cpu"]}
        means = {it: sum(values) / max(1, len(group)) for it, values in columns.items()}
        shown = (f"{it} {means[it]:.1f} ({ranks(columns[it], 0.5, 0.99)})" for it in columns if means[it] >= 0.1)
        yield f"{name}, {len(group)} panels, mean ms (p50/p99): " + ", ".join(shown)
    cheap = sum(float(it["replica_cpu_ms"] or 0) < 10 for it in slowest)
    new, last = sum(it["plan"] == "new" for it in slowest), Counter(it["slowest_node"] or "none" for it in slowest)
    yield f"of the slowest, {cheap} had under 10 ms of work and {new} a new plan; last node: {dict(last.most_common())}"


def kinds_of_panel(folder: Path, span: Span) -> Iterator[str]:
    """The replicas' work by kind of panel. A text that names no scope in its last WHERE counts as the fleet's."""
    panels = answers(folder, span)
    work = sum(float(it["replica_cpu_ms"] or 0) for it in panels) or 1
    groups: dict[tuple[str, str], list[Record]] = defaultdict(list)
    for it in panels:
        source = it["sql"].partition("FROM readings")[2]
        scope = next(name for name, pattern in SCOPES.items() if pattern.search(source))
        state = next(name for name, pattern in STATES.items() if pattern.search(it["sql"]))
        for kind in f"scope: {scope}", f"state: {state}":
            groups[kind, it["plan"]].append(it)
    for (kind, plan), group in sorted(groups.items()):
        cpu = [float(it["replica_cpu_ms"] or 0) for it in group]
        phases = ((name, sum(float(it[f"{name}_ms"] or 0) for it in group) / len(group)) for name in PHASES[2:6])
        yield (
            f"{kind}, {plan}: {len(group) / len(panels):.1%} of panels, {sum(cpu) / work:.1%} of the work, "
            f"{sum(cpu) / len(cpu):.1f} ms each ({ranks(cpu, 0.5, 0.99)}); "
            f"waits {ranks((float(it['duration_ms']) for it in group), 0.5, 0.99)}: {listed(phases, 1)}"
        )


def finishes(folder: Path, span: Span, is_loss: bool) -> Iterator[str]:
    """When each new replica was ready after a loss, or when each had applied all of the history."""
    taken = [it for node in samples(folder, "replicas", (0, math.inf)) for it in node]
    looks = [(it["time"], rows(it)) for it in sorted(taken, key=lambda it: it["time"])]
    marked = span[0] if is_loss else span[1]
    old = {(it["partition"], it["node"]): it for at, seen in looks if at <= marked for it in seen}
    began: dict[tuple[str, str], float] = {}
    done: dict[tuple[str, str], tuple[float, Record]] = {}
    for at, seen in looks:
        for it in (it for it in seen if at >= span[0] and it["state"] and it["applied_index"]):
            key = (it["partition"], it["node"])
            if (key not in old) == is_loss:
                began.setdefault(key, at - span[0])
                target = 0 if is_loss else int(old[key]["committed_index"] or 0)
                if it["state"] == "ready" and int(it["applied_index"]) >= target:
                    done.setdefault(key, (at - span[0], it))
    order = sorted(done, key=lambda key: done[key][0])
    by_node = {key[1]: done[key][0] for key in order}
    yield (
        f"half/90%/last, s: {len(done)} replicas began {ranks(began.values(), 0.5, 0.9, 1)}, "
        f"finished {ranks((at for at, _ in done.values()), 0.5, 0.9, 1)}, nodes {ranks(by_node.values(), 0.5, 0.9, 1)}"
    )
    millions = {key: int(done[key][1]["rows"]) / 1e6 for key in order}
    yield f"M rows, median/most {ranks(millions.values(), 0.5, 1)}; the last: " + ", ".join(
        f"node {key[1]} {done[key][1]['layout']} {millions[key]:.0f}M {began[key]:.0f}-{done[key][0]:.0f} s"
        for key in order[-3:]
    )


def phases(folder: Path) -> Iterator[tuple[Record, Span]]:
    run = json.loads((folder / "report.json").read_text())
    start = json.loads((folder / "clocks.json").read_text())["loading"]
    loading = {"stage": "loading", "start": start, "live": run["history"]}
    for stage in [loading, *(stage for trial in run["trials"] for stage in trial["stages"])]:
        yield stage, (stage["start"], stage["start"] + stage["live"]["seconds"])


def report(folder: Path) -> None:
    for stage, span in phases(folder):
        name, live = stage["stage"], stage["live"]
        print(f"\n{name}: {live['seconds']:.0f} s, {live['rows_per_second'] / 1e6:.1f}M rows/s")
        parts = [host(folder, span), processors(folder, span)]
        parts += [] if name == "loading" else [waits(stage), queries(folder, span), kinds_of_panel(folder, span)]
        parts += [finishes(folder, span, name == "loss")] if name in ("loading", "loss") else []
        print("\n".join(f"  {line}" for part in parts for line in part))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", folder, *arguments]:
            sys.exit(record(Path(folder).resolve(), arguments))
        case ["report", folder]:
            report(Path(folder))
        case ["fold", folder, name]:
            span = next(span for stage, span in phases(Path(folder)) if stage["stage"] == name)
            print("\n".join(stacks.fold(profile(Path(folder), span), HERTZ * (span[1] - span[0]))))
        case _:
            sys.exit(__doc__)
