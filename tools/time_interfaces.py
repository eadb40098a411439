"""Times warm reads of keys never asked for before, through C++, Python and HTTP, on a running feed.

    PYTHONPATH=build/python python3 tools/time_interfaces.py terminal.toml records.csv bid ask last

The rows marked "again" repeat one list.
Every key comes from the first column of the records file. The last column of the table counts those that an
answer gave as absent, which only delistings should cause.
"""

import argparse
import contextlib
import csv
import http.client
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import kestrel

BUILD = Path(os.environ.get("KESTREL_BUILD", Path(__file__).resolve().parent.parent / "build"))
READS_BY_SIZE = {1: 500, 500: 500, 50_000: 20}
WARM_UP_READS = 3
PAUSE_S = 0.005

Read = Callable[[list[str]], tuple[float, int]]
"""Gives a read's milliseconds, and how many of its keys were present."""


@contextlib.contextmanager
def through_cpp(config: str, fields: list[str]) -> Iterator[Read]:
    command = [str(BUILD / "examples/time_reads"), config, *fields]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def read(keys: list[str]) -> tuple[float, int]:
            assert program.stdin and program.stdout
            print(*keys, sep="\t", file=program.stdin, flush=True)
            milliseconds, present = program.stdout.readline().split()
            return float(milliseconds), int(present)

        yield read


@contextlib.contextmanager
def through_python(config: str, fields: list[str]) -> Iterator[Read]:
    with kestrel.Terminal(config) as terminal:

        def read(keys: list[str]) -> tuple[float, int]:
            start = time.perf_counter()
            answer = terminal.read(keys, fields, timeout=300)
            return 1000 * (time.perf_counter() - start), sum(map(bool, answer.records.values()))

        yield read


@contextlib.contextmanager
def through_http(config: str, fields: list[str]) -> Iterator[Read]:
    """From sending the request to holding the reply's last byte. The caller's own JSON is not counted."""
    command = [str(BUILD / "kestrel"), "terminal", "--config", config, "--listen", "127.0.0.1:7801"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as daemon:
        assert daemon.stderr and any("Serving" in line for line in daemon.stderr)
        connection = http.client.HTTPConnection("127.0.0.1", 7801)

        def read(keys: list[str]) -> tuple[float, int]:
            body = json.dumps({"keys": keys, "fields": fields, "timeout_ms": 300_000}).encode()
            start = time.perf_counter()
            connection.request("POST", "/v1/read", body)
            reply = connection.getresponse().read()
            milliseconds = 1000 * (time.perf_counter() - start)
            return milliseconds, sum(bool(record["values"]) for record in json.loads(reply)["records"])

        try:
            yield read
        finally:
            daemon.terminate()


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config")
    parser.add_argument("records", type=Path)
    parser.add_argument("fields", nargs="+")
    options = parser.parse_args()
    with options.records.open(newline="") as file:
        keys = tuple(row[0] for row in csv.reader(file))[1:]
    print(f"{'':14}{'keys':>8}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}{'absent':>8}")
    with tempfile.TemporaryDirectory() as state:
        os.environ["XDG_STATE_HOME"] = state
        for name, interface in (("C++", through_cpp), ("Python", through_python), ("HTTP", through_http)):
            with interface(options.config, options.fields) as read:
                measure(name, read, keys)


if __name__ == "__main__":
    main()
