#!/usr/bin/env python3
"""Plays `consolidated` on three servers, or `brief` over three sites of which one is lost, once.

It prints the main figures, with each spread as count/p50/p99/max, and leaves the whole result in OUT. Later
runs with the same OUT start from the workload and the new feed that the first one left there. Options that
it does not know go to the bench.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from runs import bench, generate
from server_load import broadcaster_load

FIGURES = """
    violations answers_checked answers_unchecked healthy run_s refused_share ack_ms age_ms answer_age_s
    publishing.taken_per_s publishing.behind_s publishing.updates_never_sent publishing.longest_ack_gap_s
    failover_s air.takeovers air.missed_by_the_link air_mbit_s cycle_s wait_s.new_prices wait_s.new_records
    worst_group_wait_s.new_prices worst_group_wait_s.new_records terminals.kernel_drops
    terminals.caches_dropped_in_failover servers.create_s servers.start_up_s servers.rss_mb servers.cpu_share
    lab.cores lab.publishers_cores lab.terminal_cpu_share lab.rss_mb lab.preparing_s lab.verdict_after_s
""".split()


def spell(figure: Any) -> str:
    if isinstance(figure, dict):
        return "/".join(map(spell, figure.values()))
    return f"{figure:.4g}" if isinstance(figure, float) else str(figure)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["consolidated", "sites"])
    parser.add_argument("out", type=Path)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seconds", type=int, default=120, help="How long reads are asked for")
    parser.add_argument("--tail-seconds", type=int, help="How long the last reads may take")
    parser.add_argument("--prepare", action="store_true", help="Play only one second, to create the feed")
    options, for_bench = parser.parse_known_args()

    folder = options.out / f"{options.what}-{options.scale}-{options.seconds}"
    flags = ["--terminals=15", f"--feed={folder / 'feed'}", *for_bench, *["--seconds=1"] * options.prepare]
    name, tail = "consolidated", 70
    if options.what == "sites":
        name, tail = "brief", 180
        flags += ["--sites=2,2,1", "--round-trips=8,20,25", f"--lose-site-at={options.seconds * 0.75}"]
    tail = options.tail_seconds or tail
    workload = folder / "workload"
    if not workload.exists():
        generate(
            name, workload, scale=options.scale, seconds=options.seconds, tail_seconds=tail, terminals=15
        )
    with tempfile.TemporaryDirectory() as kept, broadcaster_load(Path(kept)) as load:
        result = bench(workload, *flags, f"--keep={kept}")
    (folder / f"result-{int(time.time())}.json").write_text(json.dumps(result, indent=2))
    if "error" in result:
        sys.exit(result["error"])

    for path in FIGURES:
        figure = result
        for step in path.split("."):
            figure = figure[step]
        print(f"{path}={spell(figure)}")
    for group in result["groups"]:
        waits = [group["wait_s"]["new_prices"], group["wait_s"]["new_records"]]
        print("group", *map(spell, [*waits, group["rss_mb"], group["product_cpu_share"]]))
    for line in load:
        print("broadcaster", line)
    for line in [*result["violation_examples"][:2], *result["troubles"][:1], *result["faults"]]:
        print(line[:150])
    return 2 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
