"""Seeded faults: one at a time for the servers, and meanwhile one at a time for the terminals."""
import itertools
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, cast

from audit.desk import run_desk
from audit.plan import LINK_PORT, MONITOR_PORT, REPORT_PORT_OFFSET, Plan
from audit.record import Fault, Recorder, Trouble
from audit.servers import Servers, holds_within

CUTS = {
    "isolate": (True, True, True),
    "cut from peers": (True, True, False),
    "cut inward": (True, False, False),
    "cut outward": (False, True, False),
    "cut from the air": (False, False, True),
}
SERVER_FAULTS = [
    "kill",
    "pause",
    "empty",
    "roll back",
    "stop",
    "kill all",
    "kill a minority",
    "mute all",
    *CUTS,
]
TERMINAL_FAULTS = ["kill", "pause", "old state", "empty state", "stop"]


def spawn(job: Callable[..., None], *arguments: Any) -> BaseProcess:
    name = " ".join([job.__name__, *map(str, arguments[1:])])
    process = multiprocessing.get_context("spawn").Process(target=job, args=arguments, name=name, daemon=True)
    process.start()
    return process


def dealt(dice: random.Random, kinds: list[str]) -> Iterator[str]:
    """Every kind comes once before any comes again."""
    while True:
        yield from dice.sample(kinds, len(kinds))


def copy_over(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


class ServerFaults:
    def __init__(self, plan: Plan, servers: Servers, recorder: Recorder) -> None:
        self._plan, self._servers, self._recorder = plan, servers, recorder
        self._dice = random.Random(f"{plan.seed} servers" + " again" * (plan.branch - 1))
        self._old_disk = plan.scratch / "old-disk"
        self._old_disk_owner = 0

    def run(self, until: float) -> None:
        for kind in itertools.chain(["cut from peers", "copy disk"], dealt(self._dice, SERVER_FAULTS)):
            time.sleep(self._dice.uniform(1, 3))
            if time.time() > until:
                return
            self.inflict(kind)

    def inflict(self, kind: str = "", meanwhile: Callable[[int], object] = lambda victim: None) -> None:
        """One fault, by default a random one, and the wait for the feed to heal. `meanwhile` runs while the
        victims are paused or off."""
        kind = kind or self._dice.choice([k for k in SERVER_FAULTS if k not in ("roll back", "mute all")])
        started, victims = time.time(), self._victims(kind)
        self._strike(kind, victims, meanwhile)
        self._recorder.add(Fault(kind, victims, None, started, time.time()))
        self._servers.await_health(f"'{kind}' on {victims}")

    def _victims(self, kind: str) -> list[int]:
        count = self._plan.servers
        anybody, spared = self._dice.randrange(count), self._dice.random() < 0.25
        first = anybody if spared else self._servers.broadcaster()
        if kind == "roll back":
            return [self._old_disk_owner]
        struck = {"kill all": count, "mute all": count, "kill a minority": count // 2}.get(kind, 1)
        return [(first + step) % count for step in range(struck)]

    def _strike(self, kind: str, victims: list[int], meanwhile: Callable[[int], object]) -> None:
        servers, victim, length = self._servers, victims[0], self._dice.choice([0.4, 2, 7])
        if kind in CUTS:
            servers.cut(victim, *CUTS[kind])
            time.sleep(6 if kind == "cut from peers" else length)  # Long enough for it to refuse a batch.
            servers.heal()
        elif kind == "mute all":
            servers.drop(
                [f"udp dport {{ {MONITOR_PORT}, {MONITOR_PORT + REPORT_PORT_OFFSET}, {LINK_PORT} }}"]
            )
            time.sleep(12)  # Past the 10 s of P1.
            servers.heal()
        elif kind == "pause":
            servers.signal(victim, signal.SIGSTOP)
            meanwhile(victim)
            time.sleep(length)
            servers.signal(victim, signal.SIGCONT)
        else:
            for server in victims:
                if kind == "stop":
                    servers.stop(server)
                else:
                    servers.kill(server)
            time.sleep(max(0.3, length / 3))
            self._tamper(kind, victim)
            meanwhile(victim)
            for server in victims:
                servers.start(server)

    def _tamper(self, kind: str, server: int) -> None:
        if kind == "empty":
            shutil.rmtree(self._servers.data(server))
        elif kind == "copy disk":
            copy_over(self._servers.data(server), self._old_disk)
            self._old_disk_owner = server
        elif kind == "roll back":
            copy_over(self._old_disk, self._servers.data(server))


class Desks:
    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._plan, self._recorder = plan, recorder
        self._dice = random.Random(f"{plan.seed} terminals")
        self.processes = [spawn(run_desk, plan, number) for number in range(plan.terminals)]

    def run_faults(self, calm: threading.Event) -> None:
        for kind, victim in zip(
            dealt(self._dice, TERMINAL_FAULTS), itertools.cycle(self._plan.unlucky_terminals)
        ):
            if calm.wait(self._dice.uniform(0.5, 1.5) * min(10, self._plan.seconds / 8)):
                return
            self.inflict(kind, victim)

    def inflict(self, kind: str, victim: int, meanwhile: Callable[[], object] = lambda: None) -> None:
        started = time.time()
        if kind == "pause":
            self._signal(victim, signal.SIGSTOP)
            meanwhile()
            time.sleep(self._dice.choice([1, 3, 12]))
            self._signal(victim, signal.SIGCONT)
        else:
            self._stop(kind, victim)
            meanwhile()
            self.processes[victim] = spawn(run_desk, self._plan, victim)
        self._recorder.add(Fault(kind, [], victim, started, time.time()))

    def _signal(self, victim: int, number: signal.Signals) -> None:
        pid = cast(int, self.processes[victim].pid)
        holds_within(60, lambda: os.getpgid(pid) == pid)  # A desk makes its group once Python has started.
        os.killpg(pid, number)

    def _stop(self, kind: str, victim: int) -> None:
        process, state = self.processes[victim], self._plan.state(victim)
        old_state = state.with_suffix(".old")
        if not process.is_alive():
            self._recorder.add(Trouble(f"terminal {victim} ended by itself, with {process.exitcode}"))
        elif kind in ("stop", "old state"):  # It saves its cache.
            process.terminate()
        else:
            self._signal(victim, signal.SIGKILL)
        process.join()
        time.sleep(0.5)
        if not old_state.exists():
            copy_over(state, old_state)
        if kind == "old state":
            copy_over(old_state, state)
        elif kind == "empty state":
            shutil.rmtree(state)
