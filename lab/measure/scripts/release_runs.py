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
from pathlib import Path
from typing import Any

from crowd import LAB, processor_ticks
from stalls import Staller, Stalls

NEVER_S = 1e8
SAMPLE_S = 10


@dataclass
class Case:
    generate: str = ""
    play: str = "--late-share 0.3 --pin-one-in 10 --pin-pause 0.5"
    figures: str = "wait_s.new_records wait_s.power_on_records"
    size: str = "--terminals 32 --seconds 120 --tail-seconds 80"
    command: str = "bench"
    stalls: Stalls | None = None


def one_turn(generate: str = "", play: str = "", stalls: Stalls | None = None) -> Case:
    """A few terminals that are on from the start. Their reads fall due within 30 s."""
    return Case(
        generate,
        f"--late-share 0 --pin-one-in 1000000 {play}",
        "wait_s.new_records wait_s.new_prices failover_s",
        "--terminals 16 --seconds 90 --tail-seconds 110",
        stalls=stalls,
    )


LONG_TAIL = "--terminals 32 --seconds 120 --tail-seconds 100"
VALUED = "wait_s.new_valuation wait_s.power_on_valuation recovery_s.valuation_after_long_gap"
CROWD = "--per-core 1000 --kill-broadcaster-at 75 --late-share 0.3"
CROWD_FIGURES = "wait_s.new_records wait_s.new_prices wait_s.power_on_records failover_s"
CASES = {
    "loss1": Case(figures="wait_s.new_records wait_s.power_on_records wait_s.new_prices"),
    "loss10": Case("--weather clear --loss 0.1", size=LONG_TAIL),
    "loss20": Case("--weather clear --loss 0.2", size=LONG_TAIL),
    "bursts": Case("--weather bursts-200ms", size=LONG_TAIL),
    "calm": one_turn(),
    "calm-loss10": one_turn("--weather clear --loss 0.1"),
    "calm-bursts": one_turn("--weather bursts-200ms"),
    "kill": one_turn(play="--kill-broadcaster-at 92"),
    "bunches": one_turn(play="--lose-bunches 11 --bunch-seed {seed}"),
    "stall-terminals": one_turn(stalls=Stalls("terminals")),
    "stall-servers": one_turn(stalls=Stalls("servers")),
    "stall-all": one_turn(stalls=Stalls("terminals servers link")),
    "stall-rarely": one_turn(stalls=Stalls("servers", share=0.03, shortest_s=0.2, longest_s=0.7)),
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
    if result["pins"]["asked"]:
        words += [f"aborted {result['pins']['ever_aborted']}/{result['pins']['asked']}"]
    words += [f"turn {result['cycle_s']:.3g}"]
    words += [f"{result['terminal_cpu_share']:.1%}", f"{result['terminal_rss_mb']:.0f}MB"]
    rare = {"refused": result["refused_share"], "takeovers": result["air"]["takeovers"]}
    losses = {
        "drops": "kernel_drops",
        "given_up": "gaps_not_repaired",
        "caches": "caches_dropped_in_failover",
    }
    rare |= {word: result["terminals"][name] for word, name in losses.items()}
    rare |= {"link_missed": result["air"]["missed_by_the_link"]}
    words += [f"{name} {figure:.3g}" for name, figure in rare.items() if figure]
    return words + [line[:200] for line in (result["violation_examples"] + result["troubles"])[:1]]


def idle_share(process: subprocess.Popen[str]) -> float:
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


def follow(bench: subprocess.Popen[str], stalls: Stalls | None, seed: str) -> list[str]:
    """Makes the stalls while the bench plays. Gives what they took, and any last words of the bench."""
    assert bench.stderr
    staller, words, line = None, [], ""
    for line in bench.stderr:
        if stalls and not staller and "playing" in line:
            staller = Staller(bench.pid, stalls, seed)
        if "checking every answer" in line:
            line = ""
            break
    if staller:
        words.append(staller.finish())
    return words + (line + bench.stderr.read()).splitlines()[-1:]


def making(name: str, options: argparse.Namespace) -> tuple[str, ...]:
    workload, case = name.split("/")[0], CASES[name.split("/")[1]]
    return (*f"{workload} --seed {options.seed} --scale {options.scale} {case.size} {case.generate}".split(),)


def generate(words: tuple[str, ...], workloads: Path) -> Path:
    folder = workloads / "".join(words)
    if not folder.exists():
        unfinished = f"{folder}.unfinished"
        subprocess.run([LAB, "generate", *words, "--out", unfinished], check=True)
        Path(unfinished).rename(folder)
    return folder


def play(name: str, cores: str, workload: Path, options: argparse.Namespace) -> str:
    case = CASES[name.split("/")[1]]
    command = ["taskset", "-c", cores, options.lab, case.command, workload, "--json"]
    command += case.play.format(seed=options.seed).split()
    with tempfile.TemporaryFile() as output, ThreadPoolExecutor(1) as pool:
        # A shell hangs up on a process group that has a stopped member, so stalls need one of their own.
        bench = subprocess.Popen(
            command, stdout=output, stderr=subprocess.PIPE, text=True, start_new_session=bool(case.stalls)
        )
        remarks = pool.submit(follow, bench, case.stalls, options.seed)
        idle = idle_share(bench)
        output.seek(0)
        if not (text := output.read()):
            return " ".join([name, "gave no result:", *remarks.result()])
    result = json.loads(text)
    words = [name, *spreads(result, case.figures), *conditions(result), *remarks.result()]
    return " ".join(words + [f"idle {idle:.0%}"] * (case.play == CROWD))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The cases are {', '.join(CASES)}.")
    parser.add_argument("cells", nargs="+")
    parser.add_argument("--seed", default="1", help="Of the workloads, the stalls and the bunches")
    parser.add_argument("--scale", default="1", help="Of the records, the updates, the link and the cache")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--lab", default=LAB, help="Another build's kestrel-lab, to play the same workloads")
    parser.add_argument("--workloads", type=Path, help="Keep the workloads in this folder, for later runs")
    parser.add_argument("--only-generate", action="store_true", help="Fill that folder, and play nothing")
    options = parser.parse_args()
    cells = [cell.split(":") for cell in options.cells]
    with tempfile.TemporaryDirectory(prefix="kestrel-release-") as scratch, ThreadPoolExecutor(
        len(cells)
    ) as pool:
        kept = options.workloads or Path(scratch)
        wanted = {making(name, options) for name, _ in cells}
        workloads = dict(zip(wanted, pool.map(lambda words: generate(words, kept), wanted), strict=True))
        if options.only_generate:
            return
        first, lines = options.first_core, []
        for name, count in cells:
            cores = f"{first}-{first + int(count) - 1}"
            lines.append(pool.submit(play, name, cores, workloads[making(name, options)], options))
            first += int(count)
        for line in lines:
            print(line.exception() or line.result(), flush=True)


if __name__ == "__main__":
    main()
