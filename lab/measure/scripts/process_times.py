"""Samples how the processes below this one spend their time, by program."""

import contextlib
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

INTERVAL_S = 10
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Sample:
    program: str
    at: float
    totals: dict[str, float]


def stat_of(process: Path) -> list[str]:
    """The fields that follow the program's name."""
    return (process / "stat").read_text().rpartition(")")[2].split()


def descendants(ancestor: int) -> Iterator[Path]:
    children = defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            children[stat_of(process)[1]].append(process)
    waiting = list(children[str(ancestor)])
    while waiting:
        process = waiting.pop()
        waiting += children[process.name]
        yield process


class ProcessTimes:
    def __init__(self) -> None:
        self.first: dict[Path, Sample] = {}
        self.last: dict[Path, Sample] = {}
        # The kernel forgets how long a thread queued once it has ended.
        self.queued: dict[Path, dict[str, float]] = defaultdict(dict)

    def sample(self, process: Path) -> Sample:
        for task in (process / "task").iterdir():
            with contextlib.suppress(OSError):
                self.queued[process][task.name] = int((task / "schedstat").read_text().split()[1]) / 1e9
        stat = stat_of(process)
        written = (process / "io").read_text().split("\nwrite_bytes:")[1].split()[0]
        totals = {
            "computing": int(stat[11]) / TICKS_PER_S,
            "kernel": int(stat[12]) / TICKS_PER_S,
            "queued": sum(self.queued[process].values()),
            "disk_mb_s": int(written) / 1e6,
        }
        return Sample((process / "exe").resolve().name, time.monotonic(), totals)

    def sample_all(self) -> None:
        for process in descendants(os.getpid()):
            with contextlib.suppress(OSError):  # It may end at any moment.
                self.last[process] = self.sample(process)
                self.first.setdefault(process, self.last[process])

    def means(self) -> dict[str, dict[str, float]]:
        """For each program, the cores that one process used or queued for, and what it wrote to disk."""
        seconds: Counter[str] = Counter()
        sums: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for process, last in self.last.items():
            first = self.first[process]
            if last is first:
                continue
            seconds[last.program] += round(last.at - first.at)
            for name, total in last.totals.items():
                sums[last.program][name] += total - first.totals[name]
        return {
            program: {name: total / seconds[program] for name, total in totals.items()}
            for program, totals in sums.items()
        }


@contextlib.contextmanager
def process_times(while_running: str) -> Iterator[ProcessTimes]:
    """Samples only while a process of that program runs."""
    times, stop = ProcessTimes(), threading.Event()

    def is_awaited(process: Path) -> bool:
        with contextlib.suppress(OSError):
            return (process / "exe").resolve().name == while_running
        return False

    def keep_sampling() -> None:
        while not stop.wait(INTERVAL_S):
            if any(map(is_awaited, descendants(os.getpid()))):
                times.sample_all()

    thread = threading.Thread(target=keep_sampling)
    thread.start()
    try:
        yield times
    finally:
        stop.set()
        thread.join()
