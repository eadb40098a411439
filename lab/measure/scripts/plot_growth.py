#!/usr/bin/python3
"""Plots the results of growth_runs.py, as journal/measured/growth.md shows them."""

import argparse
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]
from runs import Result

FULL_SIZE = {"records": 2_000_000, "rate": 20_000}
AXIS_NAMES = {
    "records": "Records, at 20,000 updates a second",
    "rate": "Updates a second, on 2 million records",
}
COSTS: dict[str, Callable[[Result], Any]] = {
    "Cycle": lambda result: result["cycle_s"],
    "Server memory": lambda result: result["servers"]["rss_mb"],
    "Server processor time": lambda result: result["servers"]["cpu_share"],
    "Start-up": lambda result: result["servers"]["start_up_s"],
    "Checkpoint": lambda result: result["growth"]["checkpoint_s"],
}


def draw(axes: Axes, results: list[Result], varied: str, fixed: str) -> None:
    runs = {run["growth"][varied]: run for run in results if run["growth"][fixed] == FULL_SIZE[fixed]}
    sizes = sorted(runs)
    axes.loglog(sizes, [size / FULL_SIZE[varied] for size in sizes], "k--", label="In proportion")
    for label, cost in COSTS.items():
        axes.loglog(
            sizes, [cost(runs[size]) / cost(runs[FULL_SIZE[varied]]) for size in sizes], "o-", label=label
        )
    axes.set_xlabel(AXIS_NAMES[varied])
    axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
    axes.set_yticks([0.1, 0.3, 1, 3, 10], ["0.1", "0.3", "1", "3", "10"])
    axes.minorticks_off()
    axes.grid(alpha=0.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the folder that growth_runs.py filled")
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    results = [json.loads(file.read_text()) for file in arguments.results.glob("*-*.json")]
    figure = Figure(figsize=(9, 4), layout="constrained")
    by_size, by_rate = figure.subplots(1, 2, sharey=True)
    draw(by_size, results, "records", "rate")
    draw(by_rate, results, "rate", "records")
    by_size.set_ylabel("Cost, as a multiple of that at full size")
    by_size.legend()
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
