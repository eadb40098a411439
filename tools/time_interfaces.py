"""Times warm reads through C++, Python, HTTP and the command line, on a `market` feed that it starts.

Each read is of three prices of random keys, but the rows marked "again" repeat one list. The last two rows
do that over HTTP beside many watches. "absent" counts unlisted keys, which only delistings should cause.
"""

import argparse
import contextlib
import csv
import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import BUILD, KESTREL, run, running, wait_until  # noqa: E402
from rig.workload import playing_market  # noqa: E402

sys.path.append(str(BUILD / "python"))

import kestrel  # noqa: E402

FIELDS = ["bid", "ask", "last"]
DAEMON = "127.0.0.1:7801"
MARKET_SECONDS = 420
WATCHES = 200
READS_BY_SIZE = {1: 200, 500: 200, 50_000: 10}
WARM_UP_READS = 3
PAUSE_S = 0.005

Read = Callable[[list[str]], tuple[float, int]]
"""Gives a read's milliseconds, and how many of its keys were present."""


@contextlib.contextmanager
def through_cpp(config: Path, state: Path) -> Iterator[Read]:
    command = ["env", f"XDG_STATE_HOME={state}", str(BUILD / "examples/time_reads"), str(config), *FIELDS]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def read(keys: list[str]) -> tuple[float, int]:
            assert program.stdin and program.stdout
            print(*keys, sep="\t", file=program.stdin, flush=True)
            milliseconds, present = program.stdout.readline().split()
            return float(milliseconds), int(present)

        yield read


@contextlib.contextmanager
def through_python(config: Path, state: Path) -> Iterator[Read]:
    with kestrel.Terminal(config, state_folder=state) as terminal:

        def read(keys: list[str]) -> tuple[float, int]:
            start = time.perf_counter()
            answer = terminal.read(keys, FIELDS, timeout=300)
            return 1000 * (time.perf_counter() - start), sum(map(bool, answer.records.values()))

        yield read


def through_http() -> Read:
    """From sending the request to holding the reply's last byte. The caller's own JSON is not counted."""
    connection = http.client.HTTPConnection(DAEMON)

    def read(keys: list[str]) -> tuple[float, int]:
        body = json.dumps({"keys": keys, "fields": FIELDS, "timeout_ms": 300_000}).encode()
        start = time.perf_counter()
        connection.request("POST", "/v1/read", body)
        reply = connection.getresponse().read()
        milliseconds = 1000 * (time.perf_counter() - start)
        return milliseconds, sum(bool(record["values"]) for record in json.loads(reply)["records"])

    return read


def through_cli(options: list[str]) -> Read:
    """The whole life of a `kestrel read --csv` that asks the daemon."""

    def read(keys: list[str]) -> tuple[float, int]:
        start = time.perf_counter()
        table = run(KESTREL, "read", *options, "--csv", "--fields", ",".join(FIELDS), "--", *keys).stdout
        milliseconds = 1000 * (time.perf_counter() - start)
        return milliseconds, sum(row["present"] == "1" for row in csv.DictReader(table.splitlines()))

    return read


@contextlib.contextmanager
def watches(options: list[str], keys: tuple[str, ...]) -> Iterator[None]:
    """Each is a process that follows its own 500 keys through the daemon, as fast as it may."""
    command = [KESTREL, "read", *options, "--watch", "--interval", 0, "--json", "--fields", ",".join(FIELDS)]
    with contextlib.ExitStack() as programs:
        for _ in range(WATCHES):
            programs.enter_context(running(*command, "--", *random.sample(keys, 500), log=Path("/dev/null")))
        time.sleep(5)
        yield


def report(name: str, read: Read, reads: list[list[str]]) -> None:
    def after_a_pause(keys: list[str]) -> tuple[float, int]:
        time.sleep(PAUSE_S)
        return read(keys)

    times, present = zip(*sorted(map(after_a_pause, reads)))
    figures = (statistics.median(times), times[int(0.99 * len(times))], times[-1])
    columns = "".join(f"{figure:10.2f}" for figure in figures)
    print(f"{name:14}{len(reads[0]):8}{columns}{sum(map(len, reads)) - sum(present):8}", flush=True)


def measure(name: str, read: Read, keys: tuple[str, ...]) -> None:
    def sample(size: int) -> list[str]:
        return random.sample(keys, min(size, len(keys)))

    for _ in range(WARM_UP_READS):
        read(sample(max(READS_BY_SIZE)))
    for size, count in READS_BY_SIZE.items():
        report(name, read, [sample(size) for _ in range(count)])
    portfolio = sample(500)
    read(portfolio)
    report(f"{name}, again", read, [portfolio] * READS_BY_SIZE[500])


def measure_all(config: Path, folder: Path, keys: tuple[str, ...]) -> None:
    options = ["--config", str(config), "--state", str(folder / "daemon")]
    with (
        running(KESTREL, "terminal", *options, "--listen", DAEMON, log=folder / "daemon.log"),
        through_cpp(config, folder / "cpp") as cpp,
        through_python(config, folder / "python") as python,
    ):
        wait_until(lambda: "Serving" in (folder / "daemon.log").read_text(), "the daemon")
        print(f"{'':14}{'keys':>8}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}{'absent':>8}")
        measure("C++", cpp, keys)
        measure("Python", python, keys)
        measure("HTTP", through_http(), keys)
        measure("CLI", through_cli(options), keys)
        with watches(options, keys):
            for size in (1, 500):
                report(
                    f"{WATCHES} watches", through_http(), [random.sample(keys, size)] * READS_BY_SIZE[size]
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="1 is 2 million records at 40 Mbit/s")
    scale = parser.parse_args().scale
    enter_network_namespace()
    with tempfile.TemporaryDirectory(prefix="kestrel-interfaces-") as scratch:
        folder = Path(scratch)
        with playing_market(folder, scale, MARKET_SECONDS) as config:
            with (folder / "market/records.csv").open(newline="") as file:
                keys = tuple(row[0] for row in csv.reader(file))[1:]
            measure_all(config, folder, keys)


if __name__ == "__main__":
    main()
