"""Draws the charts of docs/benchmarks.md from the measurements in benchmarks/results."""

import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "benchmarks" / "results"
IMAGES = ROOT / "docs" / "images"
MODES = {"PerView": "every partition", "Direct": "one upper per worker", "Relayed": "one upper, relayed"}
FLOOD_MEASURES = {"leader_cores": "Leader cores", "messages_per_s": "Messages/s", "bytes_per_s": "Bytes/s"}


def plot_flood() -> None:
    """Plots the median of each point, from lines that the frontier_flood example printed."""
    runs: list[dict[str, Any]] = [json.loads(line) for line in (RESULTS / "flood.jsonl").read_text().splitlines()]
    series = {
        "workers": [run for run in runs if run["views"] == 450 or run["workers"] > 160],
        "views": [run for run in runs if run["workers"] == 80],
    }
    figure, grid = plt.subplots(2, 3, figsize=(11, 6), layout="constrained")
    for row, (axis_name, selected_runs) in zip(grid, series.items(), strict=True):
        for axes, (measure, label) in zip(row, FLOOD_MEASURES.items(), strict=True):
            for mode, mode_label in MODES.items():
                points: dict[int, list[float]] = defaultdict(list)
                for run in selected_runs:
                    if run["mode"] == mode:
                        points[run[axis_name]].append(run[measure])
                sizes = sorted(points)
                axes.plot(sizes, [statistics.median(points[size]) for size in sizes], "o-", label=mode_label)
            axes.set(xlabel=axis_name, ylabel=label, xscale="log")
            axes.set_yscale("linear" if measure == "leader_cores" else "log")
    grid[0][0].legend()
    figure.savefig(IMAGES / "frontier-flood.png", dpi=80)


def plot_headroom() -> None:
    """Plots the dashboards' p99 of every run against the one parameter that it changed."""
    loads = [json.loads(line) for line in (RESULTS / "headroom.jsonl").read_text().splitlines()]
    figure, row = plt.subplots(1, 3, figsize=(11, 3.2), layout="constrained", sharey=True)
    for axes, axis in zip(row, ("reads/s", "sessions", "views"), strict=True):
        points = [(load["value"], p99) for load in loads if load["axis"] == axis for p99 in load["dashboard_p99_ms"]]
        axes.plot(*zip(*points), "o")
        axes.axhline(10, color="gray", linestyle="--", label="target")
        axes.set(xlabel=axis, yscale="log")
    row[0].set(ylabel="dashboard p99 (ms)")
    row[0].legend()
    figure.savefig(IMAGES / "headroom.png", dpi=80)


def plot_timeline(name: str) -> None:
    """Plots the quantiles of every second, from the `timeline` of a report that `--json` wrote."""
    timeline = json.loads((RESULTS / f"{name}.json").read_text())["timeline"]
    figure, row = plt.subplots(1, 2, figsize=(11, 3.2), layout="constrained")
    for axes, (measure, seconds) in zip(row, timeline.items(), strict=True):
        for quantile in ("p50", "p99"):
            # The report spells an infinite latency as null.
            values = [second[f"{quantile}_ms"] or float("nan") for second in seconds.values()]
            axes.plot([int(second) for second in seconds], values, label=quantile, linewidth=1)
        axes.set(title=measure, xlabel="second", ylabel="ms", yscale="log")
    row[0].legend()
    figure.savefig(IMAGES / f"{name}.png", dpi=80)


if __name__ == "__main__":
    plot_flood()
    plot_headroom()
    for report in sorted(RESULTS.glob("*.json")):
        plot_timeline(report.stem)
