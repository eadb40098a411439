#!/usr/bin/env python3
"""Offers three servers more of `consolidated` than they may take, on a link with room, once.

It prints where the broadcaster's time and air went, and then what the feed took. Later runs with the same OUT
start from the workload and the new feed that the first one left there.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

import server_load
from large_runs import spell
from runs import bench, generate

FIGURES = """
    violations healthy refused_share air.takeovers cycle_s age_ms servers.rss_mb servers.cpu_share lab.cores
    publishing.behind_s publishing.taken_per_s
""".split()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--scale", type=float, default=0.2)
    parser.add_argument("--updates-per-second", type=int, default=3_000_000)
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--seconds", type=int, default=25)
    parser.add_argument("--prepare", action="store_true", help="Play only one second, to create the feed")
    options = parser.parse_args()

    workload = options.out / "workload"
    if not workload.exists():
        size = {"scale": options.scale, "updates_per_second": options.updates_per_second}
        generate("consolidated", workload, seconds=options.seconds, tail_seconds=5, terminals=2, **size)
        link = json.loads((workload / "link.json").read_text())
        link |= {"rate_bits_per_s": options.mbit * 10**6, "terminal_cache_bytes": 640_000_000}
        (workload / "link.json").write_text(json.dumps(link))
        channels = json.loads((workload / "channels.json").read_text())
        for group in channels["terminals"]:
            group["cache_bytes"] = link["terminal_cache_bytes"]
        (workload / "channels.json").write_text(json.dumps(channels))
    flags = ["--late-share=0", f"--feed={options.out / 'feed'}", *["--seconds=1"] * options.prepare]
    server_load.INTERVAL_S = 10
    with tempfile.TemporaryDirectory() as kept, server_load.broadcaster_load(Path(kept)) as load:
        result = bench(workload, *flags, f"--keep={kept}")
    if "error" in result:
        sys.exit(result["error"])

    print(*load, *[line[:150] for line in result["violation_examples"][:2]], sep="\n")
    for path in FIGURES:
        figure = result
        for step in path.split("."):
            figure = figure[step]
        print(f"{path}={spell(figure)}")
    return 2 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
