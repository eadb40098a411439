#!/usr/bin/python3
"""Runs one `kestrel-lab bench --faults` for each seed, and prints a table. Exits with 1 if any run failed.

Each run's result is saved as JSON. A failed run's recording and logs are kept beside it.
"""

import argparse
import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from runs import Result, bench, generate, table_head, table_row

WORKLOADS = ["market", "churn", "dependent", "bursty-loss"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("out", type=Path, help="a folder for workloads and results")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=30)
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    parser.add_argument("--scale", type=float, default=0.05)
    parser.add_argument("--seconds", type=int, default=200)
    parser.add_argument("--terminals", type=int, default=10)
    parser.add_argument("--workload", type=Path, help="play this folder, and generate none")
    parser.add_argument("--only", help="kinds of fault, with commas between them")
    return parser.parse_args()


def read_more_often(workload: Path) -> Path:
    """Asks for each standing portfolio twenty times as often, so that answers fall inside every fault."""
    file = workload / "reads.jsonl"
    reads = [json.loads(line) for line in file.read_text().splitlines()]
    watched = [read for read in reads if read.get("watch")]
    reads += [read | {"at_ms": read["at_ms"] + 500 * step} for read in watched for step in range(1, 20)]
    reads.sort(key=itemgetter("at_ms"))
    file.write_text("".join(json.dumps(read) + "\n" for read in reads))
    return workload


def failure(result: Result) -> str:
    if "error" in result:
        return str(result["error"])
    problems = result["violation_examples"] + result["troubles"]
    return str(problems[0]) if problems else "" if result["answers_checked"] else "no answers"


def run_seed(arguments: argparse.Namespace, workloads: list[Path], seed: int) -> bool:
    """Every third seed has five servers."""
    workload = workloads[seed % len(workloads)]
    servers = 5 if seed % 3 == 0 else 3
    kept = arguments.out / f"seed-{seed}"
    shutil.rmtree(kept, ignore_errors=True)
    options = [f"--faults={seed}", f"--servers={servers}", f"--keep={kept}"]
    options += [f"--terminals={arguments.terminals}", f"--seconds={arguments.seconds}"]
    result = bench(workload, *options, *([f"--only={arguments.only}"] if arguments.only else []))
    kept.with_suffix(".json").write_text(json.dumps(result, indent=2))
    figures: list[object] = ["-"] * 6
    if "error" not in result:
        figures = [len(result["faults"]), result["answers_checked"], result["violations"]]
        figures += [result["failover_s"]["p50"], result["failover_s"]["max"]]
        figures += [result["terminals"]["caches_dropped_in_failover"]]
    table_row(seed, workload.name, servers, *figures, failure(result) or "healthy")
    if not failure(result):
        shutil.rmtree(kept)
    return not failure(result)


def main() -> int:
    arguments = parse_arguments()
    arguments.out.mkdir(parents=True, exist_ok=True)
    size = {"scale": arguments.scale, "seconds": arguments.seconds, "terminals": arguments.terminals}
    workloads = [arguments.workload]
    if not arguments.workload:
        workloads = [
            read_more_often(generate(name, arguments.out / name, tail_seconds=60, **size))
            for name in WORKLOADS
        ]
    figures = ["Faults", "Answers", "Violations", "Failover p50, s", "Failover max, s", "Caches dropped"]
    table_head("Seed", "Workload", "Servers", *figures, "End")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        seeds = range(arguments.first, arguments.first + arguments.count)
        passed = list(pool.map(lambda seed: run_seed(arguments, workloads, seed), seeds))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
