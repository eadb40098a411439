#!/usr/bin/python3
"""Runs benches in bad weather and under load, and prints a table. Exits with 1 if any broke a promise.

Each result is saved as JSON, with the machine's load. The workloads take 15 GB of disk, and are kept.
"""

import argparse
import csv
import itertools
import json
import os
import random
import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from runs import Result, bench, generate, table_head, table_row

# By folder: the generator's name for it, and its options.
WORKLOADS: dict[str, tuple[str, dict[str, float]]] = {
    "market": ("market", {"seconds": 600, "tail_seconds": 400, "terminals": 100}),
    "quarter": ("market", {"scale": 0.25, "seconds": 240, "tail_seconds": 240, "terminals": 40}),
    "burst": ("burst", {"seconds": 200, "tail_seconds": 90, "terminals": 20}),
    "sustained": ("sustained", {"seconds": 80, "tail_seconds": 60, "terminals": 50}),
    "overload": ("overload", {"seconds": 130, "tail_seconds": 45, "terminals": 10}),
    "churn": ("churn", {"seconds": 160, "tail_seconds": 120, "terminals": 20}),
    "dependent": ("dependent", {"seconds": 160, "tail_seconds": 120, "terminals": 20}),
}
SMALL_CACHE = {"terminal_cache_bytes": 40_000_000}
QUARTER_CACHE = {"terminal_cache_bytes": 10_000_000}
BURSTS_OF_EIGHT = {
    "loss": [
        {"model": "gilbert-elliott", "mean_good_ms": 237.6, "mean_bad_ms": 2.4, "loss_good": 0, "loss_bad": 1}
    ]
}


@dataclass
class Run:
    workload: str = "market"
    link: dict[str, Any] = field(default_factory=dict)  # Replaces these entries of link.json.
    seconds: int = 130
    terminals: int = 12
    options: tuple[str, ...] = ()
    large_batch: bool = False


def fades(lengths_s: list[float], clear_s: float, until_s: float) -> dict[str, Any]:
    """Each length has a region of equal size, which loses the signal again and again from 70 s on."""
    share = 1 / len(lengths_s)
    return {
        "fades": [
            {"start_ms": start, "length_ms": length * 1000, "first": region * share, "share": share}
            for region, length in enumerate(lengths_s)
            for start in range(70_000 + 1700 * region, int(until_s * 1000), int((length + clear_s) * 1000))
        ]
    }


def in_both_caches(name: str, link: dict[str, Any], **run: Any) -> dict[str, Run]:
    return {name: Run(link=link, **run), f"{name}-40": Run(link=link | SMALL_CACHE, **run)}


NONE_LATE = ("--late-share=0",)
RUNS = {
    "outage": Run(link=fades([600], 600, 100), seconds=600, terminals=10, options=NONE_LATE),
    **in_both_caches("clear", {}, options=("--late-share=0.3",)),
    **in_both_caches("bursty-loss", BURSTS_OF_EIGHT, options=("--late-share=0.3",)),
    **in_both_caches("short-fades", fades([0.2, 0.5, 0.8, 1], 11, 125), options=NONE_LATE),
    **in_both_caches("long-fades", fades([2, 3, 10, 30], 47, 125), options=NONE_LATE),
    "quarter": Run("quarter", QUARTER_CACHE, seconds=150, terminals=30, options=("--late-share=0.3",)),
    **{
        f"fades-every-{period}": Run(
            "quarter",
            fades([3], period - 3, 200) | QUARTER_CACHE,
            seconds=150,
            terminals=12,
            options=NONE_LATE,
        )
        for period in (15, 30)
    },
    "large-batch": Run(seconds=100, terminals=10, options=NONE_LATE, large_batch=True),
    "burst": Run("burst", seconds=120, terminals=10, options=NONE_LATE),
    "sustained": Run("sustained", seconds=80, terminals=10),
    "overload": Run("overload", seconds=130, terminals=10),
    "churn": Run("churn", seconds=110, terminals=10, options=NONE_LATE),
    "dependent-40": Run("dependent", SMALL_CACHE, seconds=110, terminals=10, options=NONE_LATE),
}
generating = threading.Lock()


def add_large_batch(source: Path, updates: Path) -> None:
    """At 70 s, one batch requotes 100,000 records all over the market. The updates end at 170 s."""
    chance = random.Random(1)
    with (source / "records.csv").open() as records:
        keys = [row["symbol"] for row in itertools.islice(csv.DictReader(records), 0, None, 20)]
    bids = {key: chance.randrange(100, 100_000) / 100 for key in keys}
    quotes = {
        key: {"bid": f"{bid:.2f}", "ask": f"{bid + 0.02:.2f}", "last": f"{bid + 0.01:.2f}"}
        for key, bid in bids.items()
    }
    updates.unlink()
    with (source / "updates.jsonl").open() as lines, updates.open("w") as out:
        for line in lines:
            at_ms = json.loads(line)["at_ms"]
            if at_ms >= 170_000:
                break
            if at_ms >= 70_000 and quotes:
                print(json.dumps({"at_ms": at_ms, "set": quotes}), file=out)
                quotes = {}
            out.write(line)


def make_variant(run: Run, workloads: Path, folder: Path) -> Path:
    """Links to the workload's files, beside a link.json of the run's own."""
    source = (workloads / run.workload).resolve()
    with generating:
        if not source.exists():
            name, size = WORKLOADS[run.workload]
            generate(name, source, **size)
    folder.mkdir(exist_ok=True)
    for file in source.iterdir():
        (folder / file.name).unlink(missing_ok=True)
        if file.name != "link.json":
            (folder / file.name).symlink_to(file)
    link = json.loads((source / "link.json").read_text()) | run.link
    (folder / "link.json").write_text(json.dumps(link))
    if run.large_batch:
        add_large_batch(source, folder / "updates.jsonl")
    return folder


def figures(result: Result) -> list[object]:
    waits = result["wait_s"]
    recovery = max((spread["max"] for spread in result["recovery_s"].values()), default="-")
    shares = [result["aborted_share"], result["refused_share"], result["watched_fresh_share"]]
    return [waits["new_records"]["p99"], recovery, waits["pinned"]["p50"], *shares, result["cycle_s"]]


def measure(name: str, out: Path, workloads: Path) -> bool:
    run = RUNS[name]
    workload = make_variant(run, workloads, out / name)
    load_before = os.getloadavg()[0]
    result = bench(workload, f"--seconds={run.seconds}", f"--terminals={run.terminals}", *run.options)
    shutil.rmtree(workload)
    result["load_average"] = {"before": load_before, "last_5_minutes": os.getloadavg()[1]}
    (out / f"{name}.json").write_text(json.dumps(result, indent=2))
    if "error" in result:
        table_row(name, result["error"])
        return False
    table_row(name, *figures(result), result["answers_checked"], result["violations"], os.getloadavg()[1])
    return bool(result["violations"] == 0 and result["healthy"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder for the results")
    parser.add_argument("runs", nargs="*", default=list(RUNS), help=f"of {', '.join(RUNS)}")
    parser.add_argument("--workloads", type=Path, help="their folder, if it is not OUT/workloads")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time, which take 3 cores each")
    arguments = parser.parse_args()
    if unknown := set(arguments.runs) - set(RUNS):
        parser.error(f"there is no run named {min(unknown)}")
    arguments.out.mkdir(parents=True, exist_ok=True)
    workloads = arguments.workloads or arguments.out / "workloads"
    waits = ["New records p99, s", "Longest recovery, s", "Pinned p50, s"]
    table_head("Run", *waits, "Aborted", "Refused", "Fresh", "Cycle, s", "Answers", "Violations", "Load")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        passed = list(pool.map(lambda name: measure(name, arguments.out, workloads), arguments.runs))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
