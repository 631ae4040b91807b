#!/usr/bin/env python3
"""Draws saved runs of the benchmark side by side, as SVG. It needs `pip install matplotlib`.

    scripts/plots.py FOLDER v0.1.0=old-1.json v0.1.0=old-2.json now=new-1.json now=new-2.json

Each file is from `trefoil bench --save`, or from `cargo xtask peers`. Runs with the same name share
a colour and are all drawn, so the worse ones show. A plot that no run has figures for is left out.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

STYLE = {
    "axes.grid": True,
    "axes.spines.right": False,
    "axes.spines.top": False,
    "axes.titlelocation": "left",
    "figure.constrained_layout.use": True,
    "figure.figsize": (8, 4),
    "grid.alpha": 0.25,
    "legend.frameon": False,
    # Text stays text, and the same figures give the same file.
    "svg.fonttype": "none",
    "svg.hashsalt": "trefoil",
}

COLOURS = defaultdict(lambda: f"C{len(COLOURS)}")


def trials(runs):
    """Every trial of every run, under the run's name and any setting that it was compared with."""
    for name, run in runs:
        for trial in run["trials"]:
            yield ", ".join(filter(None, [name, trial["versus"]])), trial


def logarithmic(axis):
    getattr(axis.axes, f"set_{axis.axis_name}scale")("log")
    low, high = axis.get_view_interval()
    axis.set_major_locator(LogLocator(subs=(1, 2, 5) if high < 300 * low else (1,)))
    axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.10g}"))
    axis.set_minor_formatter(NullFormatter())


def dots(title, unit, series):
    """One row for each key of the series' figures, and on it one dot for each series."""
    rows = list(dict.fromkeys(key for _, figures in series for key in figures))
    names = list(dict.fromkeys(name for name, _ in series))
    if not rows:
        return None
    figure, axes = plt.subplots(figsize=(8, 1.5 + 0.35 * len(rows)))
    for name, figures in series:
        shift = 0.5 * ((names.index(name) + 0.5) / len(names) - 0.5)
        places = [rows.index(key) + shift for key in figures]
        axes.plot(figures.values(), places, "o", color=COLOURS[name], label=name, alpha=0.8)
    axes.set(title=title, xlabel=unit, yticks=range(len(rows)), yticklabels=rows)
    axes.invert_yaxis()
    logarithmic(axes.xaxis)
    return figure


def waits(runs):
    def p99s(stage):
        groups = [(c["class"], c) for c in stage["classes"]] + [("all panels", stage["panels"])]
        return {name: group["p99_ms"] for name, group in groups if group["count"]}

    steady = [(n, t["stages"][0]) for n, t in trials(runs) if t["scenario"] == "steady"]
    return dots("A panel's p99 wait", "ms", [(name, p99s(stage)) for name, stage in steady])


def costs(runs):
    def figures(trial):
        return {f["name"]: f["value"] for f in trial["figures"] if f["value"]}

    series = [(name, figures(trial)) for name, trial in trials(runs) if trial["scenario"] == "cost"]
    return dots("Work for each CPU-second of the nodes", "more is better", series)


def peers(comparisons):
    series = [pair for _, comparison in comparisons for pair in comparison["cpu_ms"].items()]
    return dots("CPU time of a query, on the same rows", "ms", series)


def timeline(runs, scenario):
    """The p99 of each 10 s, from when the scenario's own stage began."""
    played = [(name, trial) for name, trial in trials(runs) if trial["scenario"] == scenario]
    if not played:
        return None
    figure, axes = plt.subplots()
    for name, trial in played:
        stages = [stage for stage in trial["stages"] if stage["role"] != "probe"]
        zero = next(stage["start"] for stage in stages if stage["role"] == "headline")
        windows = [window for stage in stages for window in stage["windows"]]
        edges = [window["start"] - zero for window in windows]
        p99s = [window["p99_ms"] for window in windows]
        axes.stairs(p99s, [*edges, edges[-1] + 10], baseline=None, color=COLOURS[name], label=name)
    for stage in stages:
        start = stage["start"] - zero
        axes.axvline(start, color="grey", linewidth=0.5)
        axes.text(start, 0.96, f" {stage['stage']}", transform=axes.get_xaxis_transform())
    axes.set(title=f"{scenario}: the panels' p99 in each 10 s", xlabel="seconds", ylabel="ms")
    logarithmic(axes.yaxis)
    axes.margins(y=0.15)
    return figure


def capacity(runs):
    curves = []
    for name, trial in trials(runs):
        mixes = defaultdict(list)
        for probe in (stage for stage in trial["stages"] if stage["role"] == "probe"):
            point = probe["panel_rate"], probe["panels"]["p99_ms"]
            mixes[name + probe["stage"].removeprefix("probe")].append(point)
        curves += mixes.items()
    if not curves:
        return None
    figure, axes = plt.subplots()
    for name, points in curves:
        axes.plot(*zip(*sorted(points)), "o-", color=COLOURS[name], label=name)
    axes.axhline(100, color="grey", linestyle=":", label="target")
    axes.set(title="The panels' p99 as their rate rises", xlabel="panels/s", ylabel="ms")
    logarithmic(axes.xaxis)
    logarithmic(axes.yaxis)
    return figure


def debts(runs):
    if not runs:
        return None
    measures = [
        ("The fullest node's memory, GiB", "memory_bytes", 2**30),
        ("Segments", "segments", 1),
        ("Segments waiting to be merged", "merge_backlog", 1),
    ]
    figure, rows = plt.subplots(len(measures), sharex=True, figsize=(8, 6))
    for axes, (title, key, unit) in zip(rows, measures):
        for name, run in runs:
            samples = [sample for sample in run["samples"] if sample[key] is not None]
            minutes = [(sample["time"] - samples[0]["time"]) / 60e6 for sample in samples]
            axes.plot(minutes, [s[key] / unit for s in samples], color=COLOURS[name], label=name)
        axes.set(title=title, ylim=(0, None))
    rows[-1].set_xlabel("minutes")
    return figure


def main(folder, *arguments):
    named = [argument.rsplit("=", 1) for argument in arguments]
    saved = [(name, json.loads(Path(file).read_text())) for name, file in named]
    if void := [name for name, run in saved if not run.get("valid", True) or run.get("wrong")]:
        sys.exit(f"a wrong answer voids a run of {void[0]}")
    runs = [(name, run) for name, run in saved if "trials" in run]

    plt.rcParams.update(STYLE)
    figures = {plot.__name__: plot(runs) for plot in [waits, costs, capacity, debts]}
    for scenario in ["burst", "analysts", "backfill", "double", "lag", "slow", "loss", "overload"]:
        figures[scenario] = timeline(runs, scenario)
    figures["peers"] = peers([(name, run) for name, run in saved if "cpu_ms" in run])

    Path(folder).mkdir(parents=True, exist_ok=True)
    for name, figure in figures.items():
        if figure:
            handles, labels = figure.axes[0].get_legend_handles_labels()
            once = dict(zip(labels, handles))
            figure.legend(once.values(), once.keys(), loc="outside lower center", ncols=3)
            figure.savefig(Path(folder, f"{name}.svg"), metadata={"Date": None})
            print(Path(folder, f"{name}.svg"))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
