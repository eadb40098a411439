#!/usr/bin/python3
"""Prints what `kestrel plan` expects of a workload, beside what the bench measures on real processes.

It exits with 1 if the plan is over a quarter from a median wait, or from the cycle.
"""

import argparse
import csv
import itertools
import json
import tempfile
from pathlib import Path

from runs import Result, bench, table_head, table_row

from rig.programs import KESTREL, run

SAMPLE_MS = 5000


def write_sample(workload: Path, sample: Path) -> int:
    """Writes the first updates as `plan` takes them, and gives their number."""
    schema = json.loads((workload / "schema.json").read_text())
    with (workload / "updates.jsonl").open() as lines, sample.open("w", newline="") as out:
        batches = itertools.takewhile(lambda batch: batch["at_ms"] < SAMPLE_MS, map(json.loads, lines))
        rows = [row | {schema["key"]: key} for batch in batches for key, row in batch.get("set", {}).items()]
        writer = csv.DictWriter(out, [field["name"] for field in schema["fields"]])
        writer.writeheader()
        writer.writerows(rows)
    return len(rows)


def plan(workload: Path) -> Result:
    link = json.loads((workload / "link.json").read_text())
    with tempfile.TemporaryDirectory() as scratch:
        updates = write_sample(workload, sample := Path(scratch) / "sample.csv")
        options = {
            "schema": workload / "schema.json",
            "date-format": "nanoseconds",
            "rate": link["rate_bits_per_s"],
            "cache-bytes": link["terminal_cache_bytes"],
            "updates": sample,
            "updates-per-second": updates * 1000 // SAMPLE_MS,
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        planned: Result = json.loads(run(KESTREL, "plan", workload / "records.csv", *flags, "--json").stdout)
    return planned


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Any other options go to the bench.")
    parser.add_argument("workload", type=Path)
    options, for_bench = parser.parse_known_args()
    planned, real = plan(options.workload), bench(options.workload, "--late-share=0.5", *for_bench)
    if real.get("violations") != 0:
        raise SystemExit(real.get("error") or real["violation_examples"])
    table_head("Seconds", "Planned", "Median", "Longest", "Reads")
    pairs = [(planned["cycle_s"], real["air"]["announced_cycle_s"])]
    for figure, kind in [("first_read_wait_s", "new_records"), ("power_on_wait_s", "power_on_records")]:
        wait = real["wait_s"][kind]
        table_row(kind, planned[figure]["other"], wait["p50"], wait["max"], wait["count"])
        pairs.append((planned[figure]["other"], wait["p50"]))
    table_row("cycle", *pairs[0], "", "")
    raise SystemExit(any(abs(expected - measured) > measured / 4 for expected, measured in pairs))


if __name__ == "__main__":
    main()
