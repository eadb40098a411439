#!/usr/bin/python3
"""Plays cells of the performance page at full size, side by side on cores of their own, and prints each.

A cell is WORKLOAD/CASE:CORES, such as memo/loss10:4. They take the cores in order, from --first-core.
Each spread is count:median/p99, and then /slowest if that differs. "never" is a read that was still open.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from crowd import LAB, processor_ticks

NEVER_S = 1e8
SAMPLE_S = 10


@dataclass
class Case:
    generate: str = ""
    play: str = "--late-share 0.3 --pin-one-in 10 --pin-pause 0.5"
    figures: str = "wait_s.new_records wait_s.power_on_records"
    size: str = "--terminals 32 --seconds 120 --tail-seconds 80"
    command: str = "bench"


LONG_TAIL = "--terminals 32 --seconds 120 --tail-seconds 100"
VALUED = "wait_s.new_valuation wait_s.power_on_valuation recovery_s.valuation_after_long_gap"
CROWD = "--per-core 1000 --kill-broadcaster-at 75 --late-share 0.3"
CROWD_FIGURES = "wait_s.new_records wait_s.new_prices wait_s.power_on_records failover_s"
CASES = {
    "loss1": Case(figures="wait_s.new_records wait_s.power_on_records wait_s.new_prices"),
    "loss10": Case("--loss 0.1", size=LONG_TAIL),
    "loss20": Case("--loss 0.2", size=LONG_TAIL),
    "bursts": Case("--weather bursts-200ms", size=LONG_TAIL),
    "prices30": Case(play=Case.play + " --price-period 30"),
    "valued": Case("--valuations", figures=VALUED),
    "valued20": Case("--valuations --loss 0.2", figures=VALUED),
    "valued-fade": Case("--valuations --weather fade-10s", figures=VALUED),
    "crowd": Case("", CROWD, CROWD_FIGURES, "--terminals 1000 --seconds 90 --tail-seconds 15"),
    "long-crowd": Case("", CROWD, CROWD_FIGURES, "--terminals 1000 --seconds 90 --tail-seconds 75"),
    "servers": Case(
        play="--late-share 0 --kill-broadcaster-at 93",
        figures="age_ms ack_ms failover_s",
        size="--terminals 2 --seconds 100 --tail-seconds 5",
    ),
    "udpcast": Case(play="--late-share 0.3", size="--terminals 12 --seconds 100", command="peer"),
}


def spell(figure: float) -> str:
    return "never" if figure > NEVER_S else f"{figure:.3g}"


def spreads(result: dict[str, Any], paths: str) -> list[str]:
    words = []
    for path in paths.split():
        figure = result
        for step in path.split("."):
            figure = figure.get(step, {})
        if figure.get("count"):
            median, high, last = (spell(figure[rank]) for rank in ("p50", "p99", "max"))
            name = step.replace("power_on", "on").replace("new_", "").replace("records", "whole")
            words.append(f"{name} {figure['count']}:{median}/{high}" + f"/{last}" * (last != high))
    return words


def conditions(result: dict[str, Any]) -> list[str]:
    if "snapshot_mb" in result:
        return [f"{result['snapshot_mb']:.0f}MB", *spreads(result, "pass_s answer_age_s")]
    words = [f"broken {result['violations']}", f"age {spell(result['answer_age_s']['p99'])}"]
    words += [f"aborted {result['pins']['ever_aborted']}/{result['pins']['asked']}"]
    words += [f"{result['terminal_cpu_share']:.1%}", f"{result['terminal_rss_mb']:.0f}MB"]
    rare = {"refused": result["refused_share"], "takeovers": result["air"]["takeovers"]}
    rare |= {name: result["terminals"][name] for name in ("kernel_drops", "caches_dropped_in_failover")}
    words += [f"{name} {figure:.3g}" for name, figure in rare.items() if figure]
    return words + [line[:200] for line in (result["violation_examples"] + result["troubles"])[:1]]


def idle_share(process: subprocess.Popen[bytes]) -> float:
    """Waits for the process, and gives the whole machine's idle share in its busiest stretch."""
    least = 1.0
    while process.poll() is None:
        before = processor_ticks()
        try:
            process.wait(SAMPLE_S)
        except subprocess.TimeoutExpired:
            after = processor_ticks()
            least = min(least, (after[0] - before[0]) / (after[1] - before[1]))
    return least


def play(name: str, cores: str, options: argparse.Namespace) -> str:
    workload, case = name.split("/")[0], CASES[name.split("/")[1]]
    pinned = ["taskset", "-c", cores]
    with tempfile.TemporaryDirectory(prefix="kestrel-release-") as folder, tempfile.TemporaryFile() as output:
        making = f"generate {workload} --seed {options.seed} --scale {options.scale} {case.size}"
        subprocess.run([*pinned, LAB, *making.split(), *case.generate.split(), "--out", folder], check=True)
        command = [*pinned, options.lab, case.command, folder, *case.play.split(), "--json"]
        idle = idle_share(subprocess.Popen(command, stdout=output))
        output.seek(0)
        if not (text := output.read()):
            return f"{name} gave no result"
    result = json.loads(text)
    words = [name, *spreads(result, case.figures), *conditions(result)]
    return " ".join(words + [f"idle {idle:.0%}"] * (case.play == CROWD))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The cases are {', '.join(CASES)}.")
    parser.add_argument("cells", nargs="+")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--scale", default="1", help="Of the records, the updates, the link and the cache")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--lab", default=LAB, help="Another build's kestrel-lab, to play the same workloads")
    options = parser.parse_args()
    first, lines = options.first_core, []
    with ThreadPoolExecutor(len(options.cells)) as pool:
        for name, count in (cell.split(":") for cell in options.cells):
            lines.append(pool.submit(play, name, f"{first}-{first + int(count) - 1}", options))
            first += int(count)
        for line in lines:
            print(line.exception() or line.result(), flush=True)


if __name__ == "__main__":
    main()
