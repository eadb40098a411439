#!/usr/bin/python3
"""Plays a workload on a crowd of terminals, and prints the main figures and where the time went.

For each program it gives the cores that one process spent computing, in the kernel (mostly sending and
receiving) and queued for a core. It slept for the rest. For each kind of read it gives the waits, and what
went on around the slowest tenth and around the rest.

Other options go to `kestrel-lab bench`, such as --kill-broadcaster-at and --pause-terminals-at.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from process_times import process_times

LAB = Path(__file__).resolve().parents[3] / "build/kestrel-lab"
SAMPLE_S = 10


def processor_ticks() -> tuple[int, int]:
    """Those spent idle or waiting for a disk, and all."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def free_gb() -> float:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024 / 1e9


def watch_machine(bench: subprocess.Popen[bytes]) -> None:
    idle_percents: list[int] = []
    free = [free_gb()]
    before = processor_ticks()
    while bench.poll() is None:
        try:
            bench.wait(SAMPLE_S)
        except subprocess.TimeoutExpired:
            after = processor_ticks()
            idle_percents.append(round(100 * (after[0] - before[0]) / (after[1] - before[1])))
            free.append(free_gb())
            before = after
    print(f"% idle each {SAMPLE_S} s:", *idle_percents)
    print(f"GB free: {free[0]:.0f} at first, {min(free):.0f} at least")


def spell(figures: dict[str, float]) -> str:
    return " ".join(
        f"{name} {figure if isinstance(figure, int) else format(figure, '.3g')}"
        for name, figure in figures.items()
    )


def summarise(result: dict[str, Any]) -> None:
    terminals = result["terminals"]
    print(
        f"{terminals['count']} terminals, {result['violations']} violations,",
        f"{terminals['kernel_drops']} drops, {terminals['gaps']} gaps,",
        f"{terminals['gaps_not_repaired']} given up,",
        f"{result['terminal_cpu_share']:.2%} of a core, {result['terminal_rss_mb']:.0f} MB,",
        f"{result['refused_share']:.1%} refused,",
        f"{result['air']['takeovers']} takeovers, answers {result['answer_age_s']['p99']:.2g} s old",
    )
    recoveries = {name: times for name, times in result["recovery_s"].items() if "_gap_" not in name}
    figures = {
        name: result[name] for name in ("ack_ms", "age_ms", "awaited_age_ms", "failover_s") if name in result
    }
    tails = result.get("tails", {})  # An earlier release's bench has none.
    tails = {kind: tail for kind, tail in tails.items() if kind.startswith(("new_", "power_on_"))}
    figures |= {kind: waits for kind, waits in result["wait_s"].items() if kind not in tails} | recoveries
    print(
        "p50/p99:",
        *(f"{name} {each['p50']:.3g}/{each['p99']:.3g}" for name, each in figures.items() if each["count"]),
    )
    print("air:", spell(result["air"]["shares"]), f"cycle {result['cycle_s']:.3g} s")
    for kind, tail in tails.items():
        slowest, rest = tail["slowest_tenth"], tail["rest"]
        around = (f"{name} {slowest[name]:.2g}/{rest[name]:.2g}" for name in slowest)
        print(f"{kind}:", spell(tail["wait_s"]), "| slowest tenth/rest:", *around)
        if kind.endswith("_records"):
            print(
                "  the last, as wait@due:", *(f"{r['wait_s']:.3g}@{r['due_s']:.0f}" for r in tail["slowest"])
            )
    print(*result["notes"], *result["violation_examples"][:1], *result["troubles"][:1], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "workload", help="A name that `kestrel-lab generate` takes, or a folder that it wrote"
    )
    parser.add_argument("--terminals", default="1000")
    parser.add_argument("--scale", default="1", help="Of the records, the updates, the link and the cache")
    parser.add_argument("--seconds", default="600")
    parser.add_argument("--tail-seconds", default="60", help="How long the last reads may wait")
    parser.add_argument("--valuations", action="store_true", help="Value the new portfolios")
    parser.add_argument("--generator", help="The kestrel-lab program that makes the workload, if another")
    parser.add_argument("--lab", default=LAB, help="The kestrel-lab program")
    options, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="kestrel-crowd-") as folder, tempfile.TemporaryFile() as output:
        size = ["--terminals", options.terminals, "--seconds", options.seconds]
        size += ["--tail-seconds", options.tail_seconds, "--scale", options.scale]
        size += ["--valuations"] * options.valuations
        generator = options.generator or options.lab
        is_made = (Path(options.workload) / "records.csv").exists()
        if not is_made:
            subprocess.run([generator, "generate", options.workload, "--out", folder, *size], check=True)
        command = [
            options.lab,
            "bench",
            options.workload if is_made else folder,
            "--per-core",
            "1000",
            "--json",
            *others,
        ]
        with process_times("kestrel-lab-desk") as times, subprocess.Popen(command, stdout=output) as bench:
            watch_machine(bench)
        for program, means in sorted(times.means().items()):
            print(f"{program}:", spell(means))
        output.seek(0)
        summarise(json.load(output))
    raise SystemExit(bench.returncode)


if __name__ == "__main__":
    main()
