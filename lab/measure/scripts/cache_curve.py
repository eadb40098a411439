#!/usr/bin/python3
"""Plots the main number against the size of the cache, beside its floor.

Each point is one terminal's core on the broadcaster's air, in simulated time, with the workload's weather.
A wait is the time for the air plus one thread's work.
"""

import argparse
import json
import re
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]
from runs import lab, table_head, table_row

CACHES_MB = [16, 24, 32, 40, 48, 54, 58, 60, 62, 64, 72, 80]
SECONDS = 200


@dataclass
class Point:
    cache_mb: int
    pages_mb: float
    reads: int
    median_s: float
    p99_s: float


def measure(workload: Path, cache_mb: int) -> Point:
    cache = f"--cache-bytes={cache_mb * 1_000_000}"
    with tempfile.TemporaryDirectory(prefix="kestrel-curve-") as scratch:
        air = Path(scratch) / "air"
        lab("record", workload, f"--out={air}", f"--seconds={SECONDS}", cache)
        text = lab("replay", air, workload, cache, "--warm-up=70")
    pages_mb = re.findall(r"^ *\d+ +[\d.]+ +[\d.]+ +([\d.]+) ", text, re.MULTILINE)[-1]
    (waits,) = re.findall(r"whole records, ms in all +count +(\d+) +p50 +([\d.]+) +p99 +([\d.]+)", text)
    return Point(cache_mb, float(pages_mb), int(waits[0]), float(waits[1]) / 1000, float(waits[2]) / 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="with 200 s of updates, and a market that fits 80 MB")
    parser.add_argument("image", type=Path)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        points = list(pool.map(lambda cache_mb: measure(arguments.workload, cache_mb), CACHES_MB))

    # No design beats this: the cache holds only pages, and the whole link carries only the rest.
    link_mb_s = json.loads((arguments.workload / "link.json").read_text())["rate_bits_per_s"] / 8e6
    floors = [max(points[-1].pages_mb - point.cache_mb, 0) / link_mb_s for point in points]
    table_head("Cache, MB", "Pages held, MB", "Reads", "Median, s", "p99, s", "Floor, s")
    for point, floor in zip(points, floors):
        table_row(point.cache_mb, point.pages_mb, point.reads, point.median_s, point.p99_s, floor)

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.plot(CACHES_MB, [point.p99_s for point in points], "o-", label="500 new whole records, p99")
    axes.plot(CACHES_MB, floors, "k--", label="Floor: what the cache cannot hold, over the whole link")
    axes.set(xlabel="Cache, MB", ylabel="Wait, s")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
