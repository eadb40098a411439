#!/usr/bin/python3
"""Plots the `history-*` results of weather_runs.py, as docs/weather.md shows them."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

# For each panel, its title and its lines. A line has a label and a path into the result.
PANELS = {
    "Pinned attempts that abort, %": {"": ["aborted_share"]},
    "Wait for a pinned snapshot, s": {
        "p99": ["wait_s", "pinned", "p99"],
        "median": ["wait_s", "pinned", "p50"],
    },
    "Cycle, s": {"": ["cycle_s"]},
    "Wait for 500 new records, s": {
        "p99": ["wait_s", "new_records", "p99"],
        "median": ["wait_s", "new_records", "p50"],
    },
}
NEVER = 1e9


def figure_at(file: Path, path: list[str]) -> float:
    found = json.loads(file.read_text())
    for name in path:
        found = found[name]
    return float("nan") if found >= NEVER else float(found) * (100 if path == ["aborted_share"] else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the folder that weather_runs.py filled")
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    files = {float(file.stem.partition("-")[2]): file for file in arguments.results.glob("history-*.json")}
    shares = sorted(files)
    figure = Figure(figsize=(9, 6), layout="constrained")
    for axes, (title, lines) in zip(figure.subplots(2, 2, sharex=True).flat, PANELS.items()):
        for label, path in lines.items():
            axes.plot(shares, [figure_at(files[share], path) for share in shares], "o-", label=label)
        axes.set(title=title, xscale="log", ylim=(0, 1.15 * axes.get_ylim()[1]))
        axes.set_xticks(shares, [f"{share:g}" for share in shares])
        axes.minorticks_off()
        axes.grid(alpha=0.3)
        if len(lines) > 1:
            axes.legend()
    figure.supxlabel("history_share")
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
