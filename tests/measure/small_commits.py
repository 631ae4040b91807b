"""Times the benchmark's panels with and without 200 small commits a second beside them. Not a test.

python3 tests/measure/small_commits.py [arguments of scripts/bench.sh]

It needs `psql` and `pgbench`. One cluster plays `steady` nine times, and the first only warms it.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH = Path(__file__).parents[2] / "scripts" / "bench.sh"
URL = f"postgres://trefoil@127.0.0.1:{os.environ.get('BASE_PORT', '5432')}/trefoil"
WARMUP, DURATION = 3, int(os.environ.get("DURATION", "20"))
ROWS = 5000
# This order cancels a steady drift, such as that of the growing table.
WITH_COMMITS = [False, False, True, True, False, True, False, False, True]

TRANSFER = f"""\\set payer random(1, {ROWS})
\\set payee random(1, {ROWS})
BEGIN;
UPDATE payers SET balance = balance + 1 WHERE id = :payer;
UPDATE payees SET balance = balance + 1 WHERE id = :payee;
COMMIT;
"""


def sql(statement: str) -> str:
    return subprocess.check_output(["psql", "-XAtq", URL, "-c", statement], text=True).strip()


def create_tables() -> None:
    for table in ("payers", "payees"):
        sql(f"CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint)")
        sql(f"INSERT INTO {table} SELECT g, 0 FROM generate_series(1, {ROWS}) g")


def transfer(script: Path) -> str:
    """Commits for one stage and its warm-up, and says how that went."""
    command = ["pgbench", "-n", "-c12", "-j2", "-R200", f"-T{WARMUP + DURATION}", f"-f{script}", URL]
    output = subprocess.check_output(command, text=True)
    count, latency, rate = (
        re.findall(rf"{label} ([\d.]+)", output)[0] for label in ("processed:", "latency average =", "tps =")
    )
    return f"{count} at {float(rate):.0f}/s, {float(latency):.1f} ms"


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        script, report = Path(folder, "transfer.sql"), Path(folder, "report.json")
        script.write_text(TRANSFER)
        # The last scenario keeps the cluster up while the balances are read.
        scenarios = ",".join(["steady"] * (len(WITH_COMMITS) + 1))
        command = [str(BENCH), f"--scenario={scenarios}", f"--warmup={WARMUP}s", f"--duration={DURATION}s"]
        command += [f"--save={report}", *sys.argv[1:]]
        commits: list[str] = []
        sums = ""
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
            for line in bench.stdout or []:
                if line.startswith(("checked", "ok:", "warnings", "FAILED")):
                    print(line, end="")
                if line.strip() != "steady":
                    continue
                if not commits:
                    create_tables()
                if len(commits) < len(WITH_COMMITS):
                    commits.append(transfer(script) if WITH_COMMITS[len(commits)] else "none")
                else:
                    sums = sql("SELECT (SELECT sum(balance) FROM payers), (SELECT sum(balance) FROM payees)")
        trials = json.loads(report.read_text())["trials"]

    print("p50 p95 p99 missed write99 cores commits")
    for trial, beside in zip(trials[1:], commits[1:], strict=False):
        stage = trial["stages"][0]
        panels, live = stage["panels"], stage["live"]
        waits = " ".join(f"{panels[key]:.1f}" for key in ("p50_ms", "p95_ms", "p99_ms"))
        cores = live["node_cpu_seconds"] / live["seconds"]
        print(f"{waits} {panels['misses']} {stage['writes']['p99_ms']:.1f} {cores:.1f} {beside}")
    print(f"the tables' sums: {sums}; the commits: {sum(int(c.split()[0]) for c in commits if c != 'none')}")
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
