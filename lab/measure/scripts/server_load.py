"""Samples where the broadcaster of one running bench spends its time and its air."""

import contextlib
import json
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

INTERVAL_S = 20
Counts = dict[str, float]


def counts_of(server: Path, config: Path) -> Counts | None:
    """What a server has counted since it started, if it is sending. `server` is its folder under /proc."""
    settings = tomllib.loads(config.read_text())
    own = next(each for each in settings["servers"] if each["name"] == settings["name"])
    address = f"http://{own['host']}:{own['port'] + 1}/status.json"
    curl = ["nsenter", "-n", "-t", server.name, "curl", "-sm2", "--noproxy", "*", address]
    answer = subprocess.run(curl, capture_output=True)
    status = json.loads(answer.stdout)
    if not status["air"]["sending"]:
        return None
    counts = {"time": time.monotonic(), "versions": status["version"], **status["busy_s"], "queued": 0}
    counts |= {use: status["air"]["bytes_sent"][use] * 8e-6 for use in ("reports", "repair", "pages")}
    for task in (server / "task").iterdir():
        name = (task / "comm").read_text().strip().removeprefix("kestrel-")
        running, queued, _ = map(int, (task / "schedstat").read_text().split())
        counts[name] = counts.get(name, 0) + running / 1e9
        counts["queued"] += queued / 1e9
    return counts


def sample(folder: Path, lines: list[str], stop: threading.Event) -> None:
    last: dict[Path, Counts] = {}
    while not stop.wait(INTERVAL_S if last else 1):
        for process in Path("/proc").glob("[0-9]*"):
            # A process may end at any moment, and a server that is starting gives no status.
            with contextlib.suppress(OSError, ValueError):
                _, command, _, config, *_ = (process / "cmdline").read_text().split("\0")
                if command != "serve" or not Path(config).is_relative_to(folder):
                    continue
                if (now := counts_of(process, Path(config))) is None:
                    continue
                if before := last.get(process):
                    span = now["time"] - before["time"]
                    rates = {name: (now[name] - before.get(name, 0)) / span for name in now if name != "time"}
                    lines.append(
                        " ".join(
                            f"{name}={round(rate, 2):.3g}" for name, rate in rates.items() if rate >= 0.1
                        )
                    )
                last[process] = now


@contextlib.contextmanager
def broadcaster_load(folder: Path) -> Iterator[list[str]]:
    """Gives a line for each interval, about the servers whose settings lie in `folder`.

    It has the versions a second, the share of time in each of their stages, the threads that queued for a
    core, the Mbit/s of each use, and the cores of each kind of thread.
    """
    lines: list[str] = []
    stop = threading.Event()
    thread = threading.Thread(target=sample, args=(folder, lines, stop))
    thread.start()
    try:
        yield lines
    finally:
        stop.set()
        thread.join()
