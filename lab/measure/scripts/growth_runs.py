#!/usr/bin/python3
"""Plays `market` at several sizes and update rates on one link, and prints how the costs grow.

The link stays at 40 Mbit/s and the cache at 64 MB. Twenty million records take 20 GB of disk and 30 GB of
memory. Exits with 1 if any run broke a promise or failed.
"""

import argparse
import json
import math
import os
import re
import shutil
import sys
from pathlib import Path

from runs import Result, bench, generate, table_head, table_row

FULL_RECORDS = 2_000_000
# Records, updates a second, and the seconds for which reads are asked. Each run sees every page air twice.
POINTS = [
    "200000:20000:130",
    "2000000:20000:130",
    "20000000:20000:230",
    "2000000:2000:130",
    "2000000:200000:170",
]
TERMINALS = 4


def make_workload(folder: Path, records: int, rate: int, seconds: int) -> None:
    size = {"scale": records / FULL_RECORDS, "updates_per_second": rate, "terminals": TERMINALS}
    generate("market", folder, seconds=seconds, tail_seconds=seconds, **size)
    link = json.loads((folder / "link.json").read_text())
    link |= {"rate_bits_per_s": 40_000_000, "terminal_cache_bytes": 64_000_000}
    (folder / "link.json").write_text(json.dumps(link))


def longest_checkpoint_seconds(run: Path) -> float:
    logs = "".join(log.read_text() for log in run.glob("server-*.out"))
    return max(map(float, re.findall(r"checkpoint at .* took (\d+) ms", logs)), default=math.nan) / 1000


def measure(out: Path, records: int, rate: int, seconds: int) -> Result:
    workload, run = out / "workload", out / "run"
    try:
        make_workload(workload, records, rate, seconds)
        result = bench(workload, f"--keep={run}", f"--seconds={seconds}", "--late-share=0")
        result["growth"] = {"records": records, "rate": rate, "checkpoint_s": longest_checkpoint_seconds(run)}
    finally:
        shutil.rmtree(workload, ignore_errors=True)
        shutil.rmtree(run, ignore_errors=True)
    result["load_average"] = os.getloadavg()[1]
    (out / f"{records}-{rate}.json").write_text(json.dumps(result, indent=2))
    return result


def report(result: Result) -> bool:
    """Prints a run's row, and says whether it passed."""
    point = [f"{result['growth']['records']:,}", f"{result['growth']['rate']:,}"]
    if "error" in result:
        table_row(*point, result["error"])
        return False
    air, servers = result["air"], result["servers"]
    cycle = result["cycle_s"] if air["cycle_seen_whole"] else f"{air['announced_cycle_s']:.0f} (announced)"
    costs = [round(servers["rss_mb"]), servers["cpu_share"], servers["start_up_s"]]
    waits = [result["wait_s"]["new_records"]["p99"], result["ack_ms"]["p99"]]
    outcome = [result["refused_share"], air["takeovers"], result["answers_checked"], result["violations"]]
    table_row(*point, cycle, *costs, result["growth"]["checkpoint_s"], *waits, *outcome)
    for note in result["notes"] + result["troubles"]:
        print(note, file=sys.stderr)
    return bool(result["violations"] == 0 and result["healthy"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder for the results")
    parser.add_argument("points", nargs="*", default=POINTS, metavar="RECORDS:RATE:SECONDS")
    arguments = parser.parse_args()
    if wrong := [point for point in arguments.points if not re.fullmatch(r"\d+:\d+:\d+", point)]:
        parser.error(f"{wrong[0]} is not RECORDS:RATE:SECONDS")
    arguments.out.mkdir(parents=True, exist_ok=True)
    costs = ["Cycle, s", "Server MB", "Server cores", "Start-up, s", "Checkpoint, s"]
    waits = ["New records p99, s", "Acknowledgement p99, ms"]
    table_head("Records", "Updates/s", *costs, *waits, "Refused", "Takeovers", "Answers", "Violations")
    passed = [report(measure(arguments.out, *map(int, point.split(":")))) for point in arguments.points]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
