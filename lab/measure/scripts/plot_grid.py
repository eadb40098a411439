#!/usr/bin/python3
"""Plots the wait for 500 whole records against the market's size, beside its floor and udpcast.

Each line is one commit's results from `kestrel-lab grid --json`, which may be in several files.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]
from runs import Result

CACHE_MB = 64
NEVER_S = 1000
# The p99 of udpcast, by market. `kestrel-lab peer` measured the first, and the others are two passes of a
# snapshot, by arithmetic. Its snapshot does not depend on the rate of updates.
UDPCAST_S = {"market": 47, "brief": 95, "sealed": 155}


def cells_by_label(arguments: list[str]) -> dict[str, list[Result]]:
    cells: dict[str, list[Result]] = defaultdict(list)
    for argument in arguments:
        label, _, file = argument.partition("=")
        cells[label] += json.loads(Path(file).read_text())["cells"]
    return cells


def chosen(cells: list[Result], traffic: str, weather: str) -> list[Result]:
    wanted = [cell for cell in cells if cell["cell"].endswith(f"/{traffic}/{weather}")]
    return sorted(wanted, key=size_of)


def size_of(cell: Result) -> float:
    """A cache that is smaller by some megabytes counts as a market that is larger by as many."""
    return float(cell["market_mb"] + CACHE_MB - cell["cache_mb"])


def wait_of(cell: Result) -> float:
    return min(float(cell["other_wait_s"]["new_declared_records"]["p99"]), NEVER_S)


def plot(results: dict[str, list[Result]], traffics: list[str], weather: str, image: Path) -> None:
    figure = Figure(figsize=(4.2 * len(traffics), 4), layout="constrained")
    panels = figure.subplots(1, len(traffics), sharey=True, squeeze=False)[0]
    for axes, traffic in zip(panels, traffics):
        by_market = {}
        for label, all_cells in results.items():
            cells = chosen(all_cells, traffic, weather)
            axes.plot([size_of(cell) for cell in cells], [wait_of(cell) for cell in cells], "o-", label=label)
            by_market.update({cell["cell"].partition("/")[0]: cell for cell in cells})
        floor = sorted((size_of(cell), cell["floor_s"]) for cell in by_market.values())
        axes.plot(*zip(*floor), "k--", label="Floor")
        peer = [(size_of(by_market[name]), wait) for name, wait in UDPCAST_S.items() if name in by_market]
        axes.plot(*zip(*peer), "s:", color="gray", label="udpcast")
        axes.set(
            title=f"{traffic}, {weather}", xlabel=f"Market, MB, beside a cache of {CACHE_MB}", xscale="log"
        )
        axes.set_xticks([50, 75, 100, 200, 350], ["50", "75", "100", "200", "350"])
        axes.minorticks_off()
        axes.grid(alpha=0.3)
    panels[0].set_yscale("symlog", linthresh=0.1, linscale=0.5)
    panels[0].set_yticks([0, 0.1, 1, 10, 100, NEVER_S], ["0", "0.1", "1", "10", "100", "Never"])
    panels[0].set(ylabel="500 new whole records, p99, s", ylim=(0, 1.5 * NEVER_S))
    panels[0].legend(loc="lower right")
    figure.savefig(image, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path)
    parser.add_argument("results", nargs="+", metavar="LABEL=FILE")
    parser.add_argument("--traffic", nargs="+", default=["steady", "heavy", "burst"])
    parser.add_argument("--weather", default="clear")
    arguments = parser.parse_args()
    plot(cells_by_label(arguments.results), arguments.traffic, arguments.weather, arguments.image)


if __name__ == "__main__":
    main()
