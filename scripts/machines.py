#!/usr/bin/env python3
"""Runs the benchmark on many separate Linux machines, and says how busy each of them was.

It does not reach the machines itself. Run these commands on them with whatever you manage them by:

    on each server:   machines.py node --binary B --id 7 --address HOST --join HOST1,HOST2,HOST3 --data DIR --out DIR
    on the client:    machines.py drive --binary B --address HOST1 --machines 48 --out DIR [-- arguments of trefoil bench]
    beside it:        machines.py sample --servers HOST1,HOST2,... --out DIR
    anywhere, with copies of all those folders:   machines.py report CLIENT_DIR SERVER_DIR...

`node` runs until it is stopped, and records every second what its machine is doing. `drive` scales the profile `wide` so that
each machine has the same share of it as one of 192 has of the whole. The nodes have no passwords, so use a private network.
`sample` also runs until it is stopped, and records the nodes' queries and replicas in the client's folder. In place of `drive`,
several drivers can share a run by `trefoil bench --duty`. Give `report` the leader's --save as report.json there.
"""

import argparse
import collections
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import time_spent

BASE_PORT = int(os.environ.get("BASE_PORT", "5432"))
FULL_SIZE = 192
WIDE = {"turbines": 40_000, "sites": 400, "shards": 64, "panel-rate": 1_200, "analyst-rate": 5}
# The recorder sleeps for this long again and again. By how much it oversleeps is the machine's own delay.
NAP = 0.02
# What each machine counts, and the factor that turns it into the unit of its name.
RATES = {
    "busy": ("busy, % of a core", 100),
    "idle": ("idle, %", 100),
    "blocked": ("idle for the disk, %", 100),
    "stolen": ("taken by the host, %", 100),
    "read": ("disk: MB/s read", 1e-6),
    "written": ("disk: MB/s written", 1e-6),
    "sent": ("MB/s sent", 1e-6),
    "segments": ("TCP segments sent a second", 1),
    "resent": ("of those, sent again", 1),
}


def run_node(options):
    options.out.mkdir(parents=True, exist_ok=True)
    join = ",".join(f"{host}:{BASE_PORT + 3}" for host in options.join.split(","))
    command = [options.binary, "node", "--id", options.id, "--data-dir", options.data]
    command += ["--listen", options.listen, "--insecure", "--advertise", options.address, "--join", join]
    command += ["--base-port", str(BASE_PORT), "--log-file", options.out / "log", "--grace", options.grace, *options.rest]
    if options.address == options.join.split(",")[0] and not (options.out / "log").exists():
        # Release 0.1 has no such command, and needs none.
        subprocess.run([options.binary, "init", "--data-dir", options.data], check=False)
    node = subprocess.Popen(command)
    (options.out / "pid").write_text(f"{node.pid}\n")
    Path(options.data).mkdir(parents=True, exist_ok=True)
    threads = {}
    with open(options.out / "machine.jsonl", "a", buffering=1) as samples:
        while node.poll() is None:
            overslept = max(nap() for _ in range(round(1 / NAP)))
            sample = {"node": options.id, "time": time.time(), "overslept": overslept}
            sample["used"] = shutil.disk_usage(options.data).used
            before, threads = threads, thread_counters(node.pid)
            print(json.dumps(sample | machine_counters() | {"threads": by_name(before, threads)}), file=samples)
    return node.returncode


def nap():
    began = time.monotonic()
    time.sleep(NAP)
    return round(time.monotonic() - began - NAP, 4)


def machine_counters():
    """Seconds of all cores since the machine started, its disks' bytes, and its TCP segments."""
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
    names, values = [
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    ]
    tcp, hertz = dict(zip(names, values)), os.sysconf("SC_CLK_TCK")
    disks = [it.with_name("stat").read_text().split() for it in Path("/sys/block").glob("*/device")]
    links = [it.with_name("statistics") / "tx_bytes" for it in Path("/sys/class/net").glob("*/device")]
    return {
        "busy": (sum(ticks[:3]) + sum(ticks[5:7])) / hertz,
        "idle": ticks[3] / hertz,
        "blocked": ticks[4] / hertz,
        "read": sum(int(disk[2]) for disk in disks) * 512,
        "written": sum(int(disk[6]) for disk in disks) * 512,
        "sent": sum(int(link.read_text()) for link in links),
        "stolen": ticks[7] / hertz,
        "segments": int(tcp["OutSegs"]),
        "resent": int(tcp["RetransSegs"]),
    }


def thread_counters(pid):
    """For each thread of the node and of its workers: its name, seconds on a core and waiting for one, and its turns."""
    threads, processes = {}, [pid]
    for process in processes:
        for task in Path(f"/proc/{process}/task").glob("*"):
            try:
                name = (task / "comm").read_text().strip() if process == pid else "worker"
                ran, waited, turns = (task / "schedstat").read_text().split()
                threads[task.name] = [name, int(ran) // 10**6 / 1e3, int(waited) // 10**6 / 1e3, int(turns)]
                processes += (task / "children").read_text().split()
            except OSError:
                pass  # It has ended.
    return threads


def by_name(before, after):
    """For each name, the seconds that its threads have run and waited between two readings, and their turns."""
    names = collections.defaultdict(lambda: [0, 0, 0])
    for thread, (name, *now) in after.items():
        _, *then = before.get(thread, [name, 0, 0, 0])
        name = name.rstrip("-0123456789")
        names[name] = [round(total + new - old, 3) for total, new, old in zip(names[name], now, then)]
    return {name: seconds for name, seconds in names.items() if any(seconds)}


def sample(options):
    """Asks one node after another, so that a node which is down costs only its own turn."""
    options.out.mkdir(parents=True, exist_ok=True)
    questions = {
        "queries": "SELECT * FROM system.queries WHERE state <> 'running'",
        "replicas": "SELECT partition, node, layout, state, rows, bytes, applied_index, committed_index, segments, "
        "merge_backlog FROM system.replicas WHERE table_name = 'readings'",
    }
    while True:
        for host in options.servers.split(","):
            time.sleep(options.every)
            for name, sql in questions.items():
                try:
                    with urllib.request.urlopen(f"http://{host}:{BASE_PORT + 1}/sql?format=csv", sql.encode(), 5) as it:
                        line = json.dumps({"time": time.time(), "seen": it.read().decode()})
                except OSError:
                    break
                with open(options.out / f"{name}.jsonl", "a") as samples:
                    print(line, file=samples)


def drive(options):
    options.out.mkdir(parents=True, exist_ok=True)
    url = f"postgres://trefoil@{options.address}:{BASE_PORT}/trefoil"
    deadline = time.monotonic() + 180
    while (up := nodes_up(options.binary, url)) < options.machines:
        if time.monotonic() > deadline:
            sys.exit(f"only {up} of {options.machines} nodes are up")
        time.sleep(1)

    sizes = {name: size * options.machines / FULL_SIZE for name, size in WIDE.items()}
    sizes = {name: size if name.endswith("rate") else max(1, round(size)) for name, size in sizes.items()}
    given = {argument.removeprefix("--").split("=")[0] for argument in options.rest}
    command = [options.binary, "bench", "--url", url, "--profile", "wide", "--replace"]
    command += [f"--{name}={size}" for name, size in sizes.items() if name not in given]
    return subprocess.call([*command, "--save", options.out / "report.json", *options.rest])


def nodes_up(binary, url):
    status = subprocess.run([binary, "status", "--url", url, "--json"], capture_output=True)
    try:
        return sum(node["state"] == "up" for node in json.loads(status.stdout)["nodes"])
    except (ValueError, KeyError):
        return 0


def report(options):
    files = [folder / "machine.jsonl" for folder in options.servers]
    # The last line may have been copied before it was whole.
    machines = [[json.loads(line) for line in file.read_text().split("\n")[:-1]] for file in files if file.exists()]
    if options.between:
        return print_machines(machines, options.between)
    run = json.loads((options.client / "report.json").read_text())
    for stage in (stage for trial in run["trials"] for stage in trial["stages"]):
        span = stage["start"], stage["start"] + stage["live"]["seconds"]
        print_stage(stage)
        if time_spent.samples(options.client, "queries", span):
            lines = [*time_spent.queries(options.client, span), *time_spent.kinds_of_panel(options.client, span)]
            lines += time_spent.finishes(options.client, span, True) if stage["stage"] == "loss" else []
            print("\n".join(f"  {line}" for line in lines))
        print_machines(machines, span)


def usage(samples):
    """One machine's rates over a stage."""
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    rates = {name: (last[name] - first[name]) / seconds for name in RATES}
    ran, waited, turns = collections.Counter(), collections.Counter(), collections.Counter()
    for sample in samples[1:]:
        for name, (running, waiting, count) in sample["threads"].items():
            ran[name] += running / seconds
            waited[name] += waiting / seconds
            turns[name] += count / seconds
    overslept = max(sample["overslept"] for sample in samples)
    threads = {"ran": ran, "waited": waited, "turns": turns}
    return rates | threads | {"node": last["node"], "used": last["used"], "overslept": overslept}


def print_stage(stage):
    def waits(of):
        return f"{of['p50_ms']:.0f} / {of['p99_ms']:.0f} / {of['max_ms']:.0f}"

    print(f"\n{stage['stage']}: {stage['live']['rows_per_second']:,.0f} rows/s, {stage['panel_rate']:.0f} panels/s")
    print(f"  p50 / p99 / most, in ms: panels {waits(stage['panels'])}, writes {waits(stage['writes'])}")
    print("  " + ", ".join(f"{it['class']} {waits(it)}" for it in stage["classes"]))
    print("  panels' p99 in each 10 s: " + " ".join(f"{it['p99_ms']:.0f}" for it in stage["windows"]))
    missed = " ".join(str(it["misses"]) for it in stage["windows"])
    print(f"  missed {stage['panels']['misses']} of {stage['panels']['count']}; in each 10 s: {missed}")


def print_machines(records, span):
    def spread(name, scale, of):
        ranked = sorted(machines, key=of)
        figures = [of(ranked[math.ceil(share * len(ranked)) - 1]) for share in (0.5, 0.9, 1)]
        figures = "".join(f"{scale * figure:9.1f}" for figure in [statistics.mean(map(of, machines)), *figures])
        print(f"  {name:<38}{figures}  node {ranked[-1]['node']}")

    during = [[it for it in samples if span[0] <= it["time"] <= span[1]] for samples in records]
    machines = [usage(samples) for samples in during if len(samples) > 1]
    if not machines:
        return
    print(f"  {f'{len(machines)} machines':<38}{'mean':>9}{'median':>9}{'90%':>9}{'most':>9}")
    for name, (title, scale) in RATES.items():
        spread(title, scale, lambda it: it[name])
    spread("disk: GB used at the end", 1e-9, lambda it: it["used"])
    spread("longest oversleep, ms", 1000, lambda it: it["overslept"])
    names = {name for it in machines for name, share in it["ran"].items() if share > 0.01}
    for name in sorted(names):
        spread(f"{name}: running, %", 100, lambda it: it["ran"][name])
        spread(f"{name}: waiting for a core, %", 100, lambda it: it["waited"][name])
        spread(f"{name}: that for each turn, µs", 1e6, lambda it: it["waited"][name] / max(1, it["turns"][name]))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    node, driver, sampler, reporter = [commands.add_parser(name) for name in ["node", "drive", "sample", "report"]]
    for command, run in [(node, run_node), (driver, drive), (sampler, sample), (reporter, report)]:
        command.set_defaults(run=run)
    for command in [node, driver]:
        command.add_argument("--binary", required=True, help="the trefoil program")
        command.add_argument("--out", required=True, type=Path, help="a folder for what it records")
        command.add_argument("rest", nargs="*", help="after --, more arguments for trefoil")
    node.add_argument("--id", required=True, help="this node's number, from 1")
    node.add_argument("--address", required=True, help="the name by which the others reach this machine")
    node.add_argument("--listen", default="0.0.0.0", help="to try it on one machine, give each node its own of 127.0.0.x")
    node.add_argument("--join", required=True, help="the same few servers' names on every machine")
    node.add_argument("--data", required=True, help="a folder for the node's data: empty, unless it is restarted")
    node.add_argument("--grace", default="10s", help="how long a lost node is waited for")
    sampler.add_argument("--servers", required=True, help="their names, with commas")
    sampler.add_argument("--out", required=True, type=Path, help="the client's folder")
    sampler.add_argument("--every", default=2, type=float, help="seconds between two samples")
    reporter.add_argument("--between", nargs=2, type=float, help="only the machines, between two times since 1970")
    driver.add_argument("--address", required=True, help="any server's name")
    driver.add_argument("--machines", required=True, type=int, help="how many servers there are")
    reporter.add_argument("client", type=Path)
    reporter.add_argument("servers", type=Path, nargs="*")
    options = parser.parse_args()
    sys.exit(options.run(options))


if __name__ == "__main__":
    main()
