#!/usr/bin/python3
"""Plots what `kestrel-lab crowd --curves` wrote: who cannot answer over time, and the tail of the waits."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

STYLES = ["-", "--", ":"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("curves", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    sources = json.loads(arguments.curves.read_text())
    figure = Figure(figsize=(11, 4.2), layout="constrained")
    over_time, tail = figure.subplots(1, 2)
    for style, (source, curves) in zip(STYLES, sources.items()):
        name = source.replace("_", " ")
        times, shares = zip(*curves["cannot_answer"])
        over_time.plot(times, [100 * share for share in shares], style, label=name)
        for colour, (kind, points) in enumerate(curves["waits"].items()):
            finished = [(wait, share) for wait, share in points if wait is not None]
            label = kind.replace("_", " ") + (f", {name}" if len(sources) > 1 else "")
            tail.plot(*zip(*finished), style, color=f"C{colour}", label=label)
    over_time.set(title="Terminals that cannot answer, %", xlabel="Seconds of air")
    over_time.set_ylim(bottom=0)
    tail.set(title="Share of reads that wait at least this long", xlabel="Seconds", yscale="log")
    tail.legend()
    if len(sources) > 1:
        over_time.legend()
    for axes in (over_time, tail):
        axes.grid(alpha=0.3)
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
