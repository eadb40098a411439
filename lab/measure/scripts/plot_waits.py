#!/usr/bin/python3
"""Draws the performance page's table of waits for whole records. Of a range, it takes the higher end."""

import argparse
import re
from itertools import dropwhile, takewhile
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

BARS = {
    "Floor": ("The floor", "silver"),
    "Slowest": ("Kestrel Feed, slowest read", "tab:blue"),
    "udpcast": ("udpcast, slowest read", "tab:orange"),
}


def table_of(page: Path) -> list[dict[str, str]]:
    lines = dropwhile(lambda line: "| Floor |" not in line, page.read_text().splitlines())
    head, _, *rows = ([cell.strip(" `") for cell in line.split("|")] for line in takewhile(bool, lines))
    return [dict(zip(head, row)) for row in rows]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("page", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    rows = table_of(arguments.page)
    figure = Figure(figsize=(8, 3.6), layout="constrained")
    axes = figure.subplots()
    for place, (column, (label, colour)) in enumerate(BARS.items(), -1):
        cells = {index + place / 4: row[column] for index, row in enumerate(rows) if row.get(column)}
        if waits := [float(re.findall(r"[\d.]+", cell)[-1]) for cell in cells.values()]:
            axes.bar_label(axes.bar(list(cells), waits, 0.24, label=label, color=colour))
    axes.set_xticks(range(len(rows)), [f"{row['Market']}\n{row['Compressed']}" for row in rows])
    axes.set_ylabel("Seconds for 500 new whole records")
    axes.margins(y=0.1)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, loc="upper left")
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
