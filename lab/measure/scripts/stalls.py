"""Stops the processes of a running bench for short, random times, as a host that withholds time does."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from process_times import descendants

FIRST_STALL_S = 30


@dataclass(frozen=True)
class Stalls:
    """`who` has any of "terminals", "servers" and "link". The link's process also runs the publishers."""

    who: str
    share: float = 0.25
    shortest_s: float = 0.02
    longest_s: float = 0.3

    def mean_pause_s(self) -> float:
        return (self.shortest_s + self.longest_s) / 2 * (1 - self.share) / self.share


def hosts_of(bench: int) -> dict[str, list[list[int]]]:
    """The processes that stall together, by their part. A server stalls with its etcd."""
    hosts: dict[str, list[list[int]]] = {"terminals": [], "servers": [], "link": [[bench]]}
    for pid in sorted(int(process.name) for process in descendants(bench)):
        with contextlib.suppress(OSError):
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if words[0].endswith("kestrel-lab-desk"):
                hosts["terminals"].append([pid])
            elif words[1:2] == ["serve"]:
                hosts["servers"].append([pid, *(int(child.name) for child in descendants(pid))])
    return hosts


@contextlib.contextmanager
def stopped(handles: list[int]) -> Iterator[None]:
    def send(number: int) -> None:
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, number)

    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


class Staller:
    """Stalls each host by itself, from FIRST_STALL_S after its making until `finish`."""

    def __init__(self, bench: int, stalls: Stalls, seed: str) -> None:
        self.stalls, self.seed = stalls, seed
        self.over = threading.Event()
        self.lengths_s: list[float] = []
        self.hosts: list[threading.Thread] = []
        self.began = time.monotonic() + FIRST_STALL_S
        self.timer = threading.Timer(FIRST_STALL_S, self.begin, [bench])
        self.timer.start()

    def begin(self, bench: int) -> None:
        hosts = hosts_of(bench)
        for part in self.stalls.who.split():
            for index, pids in enumerate(hosts[part]):
                chance = random.Random(f"{self.seed} {part} {index}")
                self.hosts.append(threading.Thread(target=self.keep_stalling, args=(pids, chance)))
                self.hosts[-1].start()

    def keep_stalling(self, pids: list[int], chance: random.Random) -> None:
        # A handle names one process for good, where its id may be given to another.
        handles = [os.pidfd_open(pid) for pid in pids]
        while not self.over.wait(chance.uniform(0, 2 * self.stalls.mean_pause_s())):
            since = time.monotonic()
            with stopped(handles):
                time.sleep(chance.uniform(self.stalls.shortest_s, self.stalls.longest_s))
            self.lengths_s.append(time.monotonic() - since)
        for handle in handles:
            os.close(handle)

    def finish(self) -> str:
        """Says what share of the hosts' time the stalls really took, and over how long."""
        self.over.set()
        self.timer.cancel()
        self.timer.join()
        for host in self.hosts:
            host.join()
        if not self.hosts:
            return "nothing stalled"
        span_s = time.monotonic() - self.began
        return f"stalled {sum(self.lengths_s) / len(self.hosts) / span_s:.0%} of {span_s:.0f}s"
