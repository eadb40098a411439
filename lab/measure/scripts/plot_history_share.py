#!/usr/bin/python3
"""Runs a workload's snapshots at several shares of the air for old versions, and plots what became of them.

Results that are already in the folder are kept. Any further options go to `kestrel-lab snapshots`.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]
from runs import Result, lab, table_head, table_row

SHARES = [0, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.25]
ROUTES = ["held", "undone", "history"]


def percent(result: Result, count: str) -> float:
    return 100 * int(result["counts"].get(count, 0)) / int(result["snapshots"])


def wait(result: Result, kind: str, quantile: str) -> float:
    return float(result[kind][quantile]) if result[kind] else float("nan")


def plot(results: dict[float, Result], image: Path) -> None:
    runs = results.values()
    panels = {
        "Snapshots, %": {
            "aborted": [percent(each, "aborted") for each in runs],
            "from history": [percent(each, "history") for each in runs],
            "held or undone": [percent(each, "held") + percent(each, "undone") for each in runs],
        },
        "Wait of those that finished, s": {
            quantile: [wait(each, "wait_s", quantile) for each in runs] for quantile in ("p99", "p50")
        },
        "Wait of a plain read, s": {
            quantile: [wait(each, "first_step_s", quantile) for each in runs] for quantile in ("p99", "p50")
        },
    }
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    for axes, (title, lines) in zip(figure.subplots(1, len(panels)), panels.items()):
        for label, values in lines.items():
            axes.plot(list(results), values, "o-", label=label)
        axes.set(title=title, xlabel="history_share", ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.set_ylim(top=1.3 * axes.get_ylim()[1])  # Room for the legend.
        axes.legend(loc="upper left", ncols=3, fontsize="small", columnspacing=1)
    figure.savefig(image, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("results", type=Path, help="a folder for each run's JSON")
    parser.add_argument("image", type=Path)
    parser.add_argument("--shares", type=float, nargs="+", default=SHARES)
    parser.add_argument("--jobs", type=int, default=4, help="how many runs at once")
    arguments, options = parser.parse_known_args()
    arguments.results.mkdir(parents=True, exist_ok=True)

    def result_at(share: float) -> Result:
        file = arguments.results / f"history-{share:g}.json"
        if not file.exists():
            file.write_text(lab("snapshots", arguments.workload, f"--history-share={share}", *options))
        return dict(json.loads(file.read_text()))

    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = dict(zip(arguments.shares, pool.map(result_at, arguments.shares)))
    counts = [*ROUTES, "history_in_a_later_cycle", "aborted", "aborted_too_old", "refused", "wrong_answers"]
    table_head("share", *counts, "cycle, s")
    for share, result in results.items():
        table_row(share, *(result["counts"].get(count, 0) for count in counts), result["cycle_s"])
    plot(results, arguments.image)


if __name__ == "__main__":
    main()
