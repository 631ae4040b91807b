#!/usr/bin/env python3
"""What a small fresh query costs besides scanning: CPU, context switches and waiting.

Starts six nodes, keeps a tiny table of 12 shards under 72 writes a second, and has pgbench send one
kind of query at a time, at a fixed rate, through all nodes. Costs are summed over the nodes, less
what they use with the writes alone. Needs Linux, psql and pgbench.
"""

import argparse
import collections
import pathlib
import statistics
import subprocess
import tempfile
import time

NODES = 6
SITES = 72
TABLE = """CREATE TABLE t (time timestamptz, site text, value double precision, PRIMARY KEY (time, site))
WITH (layouts = 'a (time, site), b (site, time), c (site)', shard_by = 'site', shards = 12,
time_window = '1 day', retention = '9 days')"""
ANY_SITE = f"\\set site random(1, {SITES})\n"
WRITE = ANY_SITE + "INSERT INTO t VALUES ('{time}', 's:site', :site)"
QUERIES = {
    "none": "SELECT 1",
    "stamp": "SELECT trefoil_snapshot()",
    "one": ANY_SITE + "SELECT value FROM t WHERE site = 's:site'",
    "all": "SELECT value FROM t",
}


def usage(root):
    """Microseconds of CPU for each name of thread, and context switches, over all nodes."""
    used = collections.Counter()
    for pid in root.glob("cluster/node-*/pid"):
        for task in pathlib.Path("/proc", pid.read_text().strip(), "task").iterdir():
            try:
                name = (task / "comm").read_text().strip().split("-")[0]
                nanos, _, switches = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            used.update({name: nanos / 1000, "cpu": nanos / 1000, "switches": switches})
    return used


def usage_per_second(root, seconds):
    before, began = usage(root), time.monotonic()
    time.sleep(seconds)
    after, took = usage(root), time.monotonic() - began
    return collections.Counter({name: (after[name] - before[name]) / took for name in after})


def pgbench(root, urls, name, script, rate, seconds, clients):
    (root / name).write_text(script)
    common = ["pgbench", "-n", "-f", name, "-R", str(rate / NODES), "-T", str(seconds)]
    common += ["-c", str(clients), "-l", f"--log-prefix={name}.log"]
    return [subprocess.Popen([*common, url], cwd=root, stdout=subprocess.DEVNULL) for url in urls]


def measure(root, urls, kind, rate, seconds, background):
    name = f"{kind}-{rate}"
    clients = pgbench(root, urls, name, QUERIES[kind], rate, seconds + 2, 16)
    time.sleep(1)
    used = usage_per_second(root, seconds)
    assert not any([client.wait() for client in clients]), "a query failed"
    lines = [line.split() for log in root.glob(f"{name}.log*") for line in log.open()]
    # Less the time by which pgbench itself was late.
    waits = statistics.quantiles([int(line[2]) - int(line[6]) for line in lines], n=100)
    reached = len(lines) / (seconds + 2)
    each = {name: (used[name] - background[name]) / reached for name in used}
    print(f"{kind:6} {reached:6.0f}/s  p50 {waits[49]:5.0f} p99 {waits[98]:6.0f}  {describe(each)}")


def describe(used):
    threads = " ".join(f"{name} {used.get(name, 0):.0f}" for name in ["query", "control", "writes", "log"])
    return f"cpu {used['cpu']:.0f} us ({threads}), {used['switches']:.1f} switches"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/trefoil")
    parser.add_argument("--base-port", type=int, default=6400)
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rates", type=int, nargs="+", default=[300, 1200, 10000])
    parser.add_argument("--kinds", nargs="+", choices=QUERIES, default=list(QUERIES))
    args = parser.parse_args()

    urls = [f"postgres://trefoil@127.0.0.1:{args.base_port + 4 * n}/trefoil" for n in range(NODES)]
    write = WRITE.format(time=time.strftime("%F %T+00", time.gmtime()))
    with tempfile.TemporaryDirectory() as folder:
        root = pathlib.Path(folder)
        up = [args.binary, "up", f"--nodes={NODES}", f"--dir={root}/cluster", "--threads=5"]
        started = [subprocess.Popen([*up, f"--base-port={args.base_port}"], stdout=subprocess.PIPE)]
        try:
            next(line for line in started[0].stdout if line.startswith(b"ready"))
            first_row = write.splitlines()[1].replace(":site", "1")
            subprocess.run(["psql", "-q", urls[0], "-c", TABLE, "-c", first_row], check=True)
            time.sleep(4)
            print("idle, a second:  ", describe(usage_per_second(root, args.seconds)))
            started += pgbench(root, urls, "write", write, SITES, 3600, 2)
            time.sleep(1)
            background = usage_per_second(root, args.seconds)
            print("writes, a second:", describe(background))
            for kind in args.kinds:
                for rate in args.rates:
                    measure(root, urls, kind, rate, args.seconds, background)
        finally:
            for process in reversed(started):
                process.terminate()
                process.wait()


main()
