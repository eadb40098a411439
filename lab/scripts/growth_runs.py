#!/usr/bin/python3
"""Plays `market` at several sizes and update rates on one link, and prints how the costs grow.

The link stays at 40 Mbit/s and the cache at 64 MB. Twenty million records take 20 GB of disk.
"""

import argparse
import json
import math
import re
import shutil
import sys
from pathlib import Path

from runs import bench, generate, table_head, table_row

FULL_RECORDS = 2_000_000
FULL_RATE = 20_000
POINTS = ["200000:20000", "2000000:20000", "20000000:20000", "2000000:2000", "2000000:200000"]


def stretch_time(file: Path, factor: float) -> None:
    def stretched(found: re.Match[bytes]) -> bytes:
        return b'"at_ms":%d' % (int(found[1]) * factor)

    original = file.rename(file.with_suffix(".original"))
    with original.open("rb") as lines, file.open("wb") as out:
        out.writelines(re.sub(rb'"at_ms":(\d+)', stretched, line, count=1) for line in lines)
    original.unlink()


def make_workload(folder: Path, records: int, rate: int, seconds: int) -> None:
    """The generator ties the update rate to the size, so its clock is stretched to give the wanted rate."""
    scale = records / FULL_RECORDS
    factor = FULL_RATE * scale / rate
    generate("market", folder, scale=scale, seconds=math.ceil(seconds / factor), tail_seconds=0, terminals=4)
    if factor != 1:
        stretch_time(folder / "updates.jsonl", factor)
        stretch_time(folder / "reads.jsonl", factor)
    link = json.loads((folder / "link.json").read_text())
    link |= {"rate_bits_per_s": 40_000_000, "terminal_cache_bytes": 64_000_000}
    (folder / "link.json").write_text(json.dumps(link))


def longest_checkpoint_seconds(run: Path) -> float:
    logs = "".join(log.read_text() for log in run.glob("server-*.out"))
    return max(map(float, re.findall(r"checkpoint at .* took (\d+) ms", logs)), default=math.nan) / 1000


def measure(out: Path, records: int, rate: int, seconds: int) -> bool:
    workload, run = out / "workload", out / "run"
    try:
        make_workload(workload, records, rate, seconds)
        result = bench(workload, f"--keep={run}", f"--seconds={seconds}")
        checkpoint = longest_checkpoint_seconds(run)
    finally:
        shutil.rmtree(workload, ignore_errors=True)
        shutil.rmtree(run, ignore_errors=True)
    (out / f"{records}-{rate}.json").write_text(json.dumps(result, indent=2))
    if "error" in result:
        table_row(f"{records:,}", f"{rate:,}", result["error"])
        return False
    air, servers = result["air"], result["servers"]
    cycle = (
        f"{result['cycle_s']:.0f}"
        if air["cycle_seen_whole"]
        else f"{air['announced_cycle_s']:.0f} (announced)"
    )
    costs = [round(servers["rss_mb"]), servers["cpu_share"], servers["start_up_s"], checkpoint]
    outcome = [result["terminal_rss_mb"], result["refused_share"], result["violations"]]
    table_row(f"{records:,}", f"{rate:,}", cycle, *costs, *outcome)
    for note in result["notes"]:
        print(note, file=sys.stderr)
    return bool(result["violations"] == 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder for the results")
    parser.add_argument("points", nargs="*", default=POINTS, metavar="RECORDS:RATE")
    parser.add_argument("--seconds", type=int, default=130)
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    costs = ["Server MB", "Server cores", "Start-up, s", "Checkpoint, s", "Terminal MB"]
    table_head("Records", "Updates/s", "Cycle, s", *costs, "Refused", "Violations")
    points = [[int(number) for number in point.split(":")] for point in arguments.points]
    passed = [measure(arguments.out, records, rate, arguments.seconds) for records, rate in points]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
