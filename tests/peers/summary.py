"""The figures of a run as text: a table by class, and the bars."""

import statistics

from . import tuned

COLUMNS = {
    "trefoil": "Trefoil",
    "scanning": "no shortcuts",
    "duckdb": "DuckDB",
    "duckdb_rollup": "+ rollup",
    "clickhouse": "ClickHouse",
    "rollup": "+ rollup",
    "rounded": "rounded",
}


def details(figures):
    cpu = figures["cpu_ms"]
    lines = ["CPU-milliseconds a query, at rest", _row("", "count", COLUMNS.values())]

    def add(kind, count, cost):
        costs = [cost(name) for name in COLUMNS]
        lines.append(_row(kind, count, [f"{ms:.2f}" if ms else "" for ms in costs]))

    for kind, count in figures["panels"].items():
        add(kind, count, lambda name: cpu[name].get(kind))
    add("the mix", "", lambda name: _mix(figures, cpu[name]))
    for kind, count in figures["studies"].items():
        add(kind, count, lambda name: cpu[name].get(kind))
    return "\n".join(lines)


def bars(figures):
    heading = "seed {seed}, {mix} panels, {history} of history, {rows:,} rows, {cores} cores".format(**figures)
    if figures["wrong"]:
        return f"{heading}\nVOID: {len(figures['wrong'])} answers differ"
    checked = "Every answer at rest agrees with the peers'. They ran embedded, without replicas."
    # These two have no way to weigh a query that somebody could not run.
    queries = [] if figures["failed"] else [*_panels(figures), *_scans(figures)]
    return "\n".join([heading, checked, *queries, *_rows(figures), *tuned.bars(figures)])


def _panels(figures):
    cpu, busy, ingest = figures["cpu_ms"], figures["busy"], figures["ingest"]
    cpu = cpu | {"peer": {k: min(ms, cpu["duckdb"][k]) for k, ms in cpu["clickhouse"].items()}}
    mix = {name: _mix(figures, cpu[name]) for name in ["trefoil", "peer", "rollup", "rounded"]}
    # What each spends on the writes, for each panel that is answered meanwhile.
    writes = {
        name: 1000 * busy["rows"] / _rate(costs["live"]) / busy["panels"]
        for name, costs in ingest.items()
    }
    total = 1000 * busy["node_cpu_seconds"] / busy["panels"]

    def line(name, ours, extra=0):
        peer, rollup = mix["peer"] + extra, mix["rollup"] + extra
        return (
            f"   {name}: {1000 / ours:,.0f} against {1000 / peer:,.0f} ({peer / ours:.1f}x) "
            f"and {1000 / rollup:,.0f} ({rollup / ours:.1f}x) "
            + _verdict(peer >= 10 * ours and rollup >= ours)
        )

    yield "1. Panels a CPU-second: 10x the better peer's, and as many as ClickHouse with a rollup"
    yield line("at rest", mix["trefoil"])
    # A difference of two noisy figures, which must not be allowed to beat the easy case.
    net = max(total - writes["trefoil"], mix["trefoil"])
    yield line("while writing, less the writes (peers at rest)", net)
    yield line("with the writes (peers charged ClickHouse's)", total, writes["clickhouse"])
    yield f"   a rollup alone, with windows rounded to minutes: {1000 / mix['rounded']:,.0f}"
    yield "   at rest, Trefoil/peer/rollup: " + ", ".join(
        f"{kind} " + "/".join(f"{1000 / cpu[name][kind]:.0f}" for name in ["trefoil", "peer", "rollup"])
        for kind in figures["panels"]
    )


def _scans(figures):
    cpu = figures["cpu_ms"]
    yield "2. CPU over DuckDB's: at most 1 as a geometric mean, and 2 for any class"
    for name, ours, kinds in [
        ("panels, shortcuts off", cpu["scanning"], figures["panels"]),
        ("analysts", cpu["trefoil"], figures["studies"]),
    ]:
        ratios = {kind: ours[kind] / cpu["duckdb"][kind] for kind in kinds}
        mean, worst = statistics.geometric_mean(ratios.values()), max(ratios, key=ratios.get)
        verdict = _verdict(mean <= 1 and ratios[worst] <= 2)
        yield f"   {name}: {mean:.2f}, worst {ratios[worst]:.2f} ({worst}) {verdict}"


def _rows(figures):
    yield "3. Million rows a CPU-second: three replicas against ClickHouse with two projections"
    for phase, name in [("history", "large writes"), ("live", "a second at a time")]:
        ours, theirs = (_rate(figures["ingest"][side][phase]) for side in ["trefoil", "clickhouse"])
        yield f"   {name}: {ours / 1e6:.2f} against {theirs / 1e6:.2f} {_verdict(ours >= theirs)}"

    sizes, rows = figures["bytes"], figures["rows"]
    ours, theirs = sum(sizes["trefoil"].values()) / rows, 3 * min(sizes["clickhouse"].values()) / rows
    yield "4. Bytes a row: three replicas against three of ClickHouse's smallest order"
    yield f"   {ours:.2f} against {theirs:.2f} {_verdict(ours <= theirs)} (the aim is 2)"


def _mix(figures, costs):
    counts = figures["panels"]
    return sum(costs.get(kind, 0) * count for kind, count in counts.items()) / sum(counts.values())


def _rate(cost):
    return cost["rows"] / cost["cpu_seconds"]


def _verdict(holds):
    return "HOLDS" if holds else "MISSED"


def _row(name, count, cells):
    return f"{name:<16}{count:>6}" + "".join(f"{cell:>14}" for cell in cells)
