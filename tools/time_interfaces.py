"""Times warm reads through C++, Python, HTTP and the command line, on a feed of bonds that it starts.

Each read is of random keys, but the rows marked "again" repeat one list. The last two rows do that over HTTP
beside many watches. Every value of every answer is checked against the feed at the answer's version.
"""

import argparse
import contextlib
import csv
import gc
import http.client
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from bond_feed import FIELDS, QUOTE_FIELDS, BondFeed  # noqa: E402
from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import BUILD, KESTREL, run, running, wait_until  # noqa: E402

sys.path.append(str(BUILD / "python"))

import kestrel  # noqa: E402

DAEMON = "127.0.0.1:7801"
WATCHES = 200
READS_BY_SIZE = {1: 200, 500: 200, 50_000: 10}
WARM_UP_READS = 3
PAUSE_S = 0.05


class Timed(NamedTuple):
    milliseconds: float
    version: int
    rows: list[list[str]]
    """For each key, the text of the fields that were asked for."""


Read = Callable[[list[str]], Timed]


def milliseconds_since(start: float) -> float:
    return 1000 * (time.perf_counter() - start)


@contextlib.contextmanager
def through_cpp(config: Path, state: Path, fields: list[str]) -> Iterator[Read]:
    command = ["env", f"XDG_STATE_HOME={state}", str(BUILD / "examples/time_reads"), str(config), *fields]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def read(keys: list[str]) -> Timed:
            assert program.stdin and program.stdout
            print(*keys, sep="\t", file=program.stdin, flush=True)
            milliseconds, version, *cells = program.stdout.readline().rstrip("\n").split("\t")
            rows = [cells[first : first + len(fields)] for first in range(0, len(cells), len(fields))]
            return Timed(float(milliseconds), int(version), rows)

        yield read


@contextlib.contextmanager
def through_python(config: Path, state: Path, fields: list[str]) -> Iterator[Read]:
    with kestrel.Terminal(config, state_folder=state) as terminal:

        def read(keys: list[str]) -> Timed:
            start = time.perf_counter()
            answer = terminal.read(keys, fields, timeout=300)
            milliseconds = milliseconds_since(start)
            rows = [[str(value) for value in (record or {}).values()] for record in answer.values()]
            return Timed(milliseconds, answer.stamp.version, rows)

        yield read


def through_http(fields: list[str]) -> Read:
    """From sending the request to holding the reply's last byte. The caller's own JSON is not counted."""
    connection = http.client.HTTPConnection(DAEMON)

    def read(keys: list[str]) -> Timed:
        body = json.dumps({"keys": keys, "fields": fields, "timeout_ms": 300_000}).encode()
        start = time.perf_counter()
        connection.request("POST", "/v1/read", body)
        reply = connection.getresponse().read()
        milliseconds = milliseconds_since(start)
        answer = json.loads(reply)
        return Timed(
            milliseconds, answer["version"], [[*each["values"].values()] for each in answer["records"]]
        )

    return read


def through_cli(options: list[str], fields: list[str]) -> Read:
    """The whole life of a `kestrel read --csv` that asks the daemon."""

    def read(keys: list[str]) -> Timed:
        start = time.perf_counter()
        done = run(KESTREL, "read", *options, "--csv", "--fields", ",".join(fields), "--", *keys)
        milliseconds = milliseconds_since(start)
        rows = [[row[field] for field in fields] for row in csv.DictReader(done.stdout.splitlines())]
        return Timed(milliseconds, int(re.findall(r"(?i)version (\d+)", done.stderr)[0]), rows)

    return read


@contextlib.contextmanager
def watches(options: list[str], keys: list[str]) -> Iterator[None]:
    """Each is a process that follows its own 500 keys through the daemon, as fast as it may."""
    fields = ",".join(QUOTE_FIELDS)
    command = [KESTREL, "read", *options, "--watch", "--interval", 0, "--json", "--fields", fields]
    with contextlib.ExitStack() as programs:
        for _ in range(WATCHES):
            programs.enter_context(running(*command, "--", *random.sample(keys, 500), log=Path("/dev/null")))
        time.sleep(5)
        yield


class Timer:
    def __init__(self, feed: BondFeed, fields: list[str]) -> None:
        self.feed, self.fields = feed, fields

    def sample(self, size: int) -> list[str]:
        return random.sample(self.feed.keys, min(size, len(self.feed.keys)))

    def checked(self, read: Read, keys: list[str]) -> float:
        time.sleep(PAUSE_S)
        milliseconds, version, rows = read(keys)
        self.feed.check(keys, self.fields, version, rows)
        return milliseconds

    def report(self, name: str, read: Read, reads: list[list[str]]) -> None:
        times = sorted(self.checked(read, keys) for keys in reads)
        figures = (statistics.median(times), times[int(0.99 * len(times))], times[-1])
        print(f"{name:14}{len(reads[0]):8}" + "".join(f"{figure:10.2f}" for figure in figures), flush=True)

    def measure(self, name: str, read: Read) -> None:
        for _ in range(WARM_UP_READS):
            self.checked(read, self.sample(max(READS_BY_SIZE)))
        for size, count in READS_BY_SIZE.items():
            self.report(name, read, [self.sample(size) for _ in range(count)])
        portfolio = self.sample(500)
        self.checked(read, portfolio)
        self.report(f"{name}, again", read, [portfolio] * READS_BY_SIZE[500])

    def measure_all(self, config: Path, folder: Path) -> None:
        print(f"{'':14}{'keys':>8}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}")
        with through_cpp(config, folder / "cpp", self.fields) as cpp:
            self.measure("C++", cpp)
        with through_python(config, folder / "python", self.fields) as python:
            self.measure("Python", python)
        options = ["--config", str(config), "--state", str(folder / "daemon")]
        with running(KESTREL, "terminal", *options, "--listen", DAEMON, log=folder / "daemon.log"):
            wait_until(lambda: "Serving" in (folder / "daemon.log").read_text(), "the daemon")
            self.measure("HTTP", through_http(self.fields))
            self.measure("CLI", through_cli(options, self.fields))
            with watches(options, self.feed.keys):
                for size in (1, 500):
                    reads = [self.sample(size)] * READS_BY_SIZE[size]
                    self.report(f"{WATCHES} watches", through_http(self.fields), reads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=2_000_000)
    parser.add_argument(
        "--prices", action="store_true", help="read the three fields of a quote, and not all nine"
    )
    arguments = parser.parse_args()
    enter_network_namespace()
    feed = BondFeed(arguments.records)
    gc.freeze()  # Python's reads must not pay for collections that walk the model.
    with tempfile.TemporaryDirectory(prefix="kestrel-interfaces-") as scratch:
        with feed.playing(Path(scratch)) as config:
            Timer(feed, QUOTE_FIELDS if arguments.prices else FIELDS).measure_all(config, Path(scratch))


if __name__ == "__main__":
    main()
