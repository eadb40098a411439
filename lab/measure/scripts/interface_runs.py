#!/usr/bin/env python3
"""Times reads of 1, 500 and 50,000 prices from a daemon through each interface, beside Redis and LMDB.

It also times new valuations of as many lines, whole records, and whole commands. The daemon follows `market`
with its updates. The two stores hold only the first prices and take no updates, which favours them. Each cell
is the median and the 99th percentile, in microseconds. It needs the packages redis-server and liblmdb-dev.
"""

import argparse
import csv
import http.client
import json
import os
import random
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sized
from pathlib import Path

from runs import table_head, table_row

from rig.network import enter_network_namespace
from rig.programs import BUILD, KESTREL, ROOT, run, running, wait_until
from rig.workload import playing_market

sys.path.append(str(BUILD / "python"))

import kestrel  # noqa: E402

TIMERS = ROOT / "lab/measure/interfaces"
FIELDS = ["bid", "ask", "last"]
RULES = {"price": ["last", "bid"], "currency": "currency", "multiplier": "multiplier", "name": "name"}
MOST_LINES = 5000
PARTIAL_STATUS = 4
Timing = tuple[str, list[float]]


def write_prices(records: Path, prices: Path) -> list[str]:
    keys = []
    with records.open() as rows, prices.open("w") as out:
        for row in csv.DictReader(rows):
            keys.append(next(iter(row.values())))
            print(keys[-1], *(row[field] or 0 for field in FIELDS), sep="\t", file=out)
    return keys


def timings_of(*command: object) -> Iterator[Timing]:
    for name, *times in (line.split("\t") for line in run(*command).stdout.splitlines()):
        yield name, [] if "refused" in times else list(map(float, times))


def time_in_python(config: Path, market: list[str], count: int, reads: int) -> Iterator[Timing]:
    def timed(read: Callable[[list[str]], Sized]) -> list[float]:
        times = []
        for keys in (random.sample(market, count) for _ in range(reads)):
            time.sleep(random.uniform(0.01, 0.03))
            begun = time.perf_counter()
            answer = read(keys)
            times.append(1e6 * (time.perf_counter() - begun))
            assert len(answer) == count
            del answer
        return times

    def over_http(keys: list[str]) -> Sized:
        connection.request("POST", "/v1/read", json.dumps({"keys": keys, "fields": FIELDS}))
        return list(json.load(connection.getresponse())["records"])

    def by_command(keys: list[str]) -> Sized:
        run(KESTREL, "read", "--config", config, "--fields", ",".join(FIELDS), "--", *keys)
        return keys

    def valued_by_command(keys: list[str]) -> Sized:
        holdings = "symbol,quantity\n" + "".join(f"{key},10\n" for key in keys)
        done = run(KESTREL, "value", "/dev/stdin", "--config", config, input=holdings, check=False)
        assert done.returncode in (0, PARTIAL_STATUS), done.stderr
        return keys

    def using_a_few(watch: kestrel.Watch, keys: list[str]) -> Sized:
        answer = watch.read()
        for key in keys:
            assert answer[key] is None or len(answer[key] or {}) == len(FIELDS)
        return answer

    yield "The command", timed(by_command) if count <= MOST_LINES else []
    yield "Valuation: the command", timed(valued_by_command) if count <= MOST_LINES else []
    connection = http.client.HTTPConnection("127.0.0.1", 7800)
    yield "HTTP, from Python", timed(over_http)
    with kestrel.Terminal(config, sharing="attached") as terminal:
        yield "Python", timed(lambda keys: terminal.read(keys, FIELDS))
        try:
            watched = random.sample(market, count)
            with terminal.watch(watched, FIELDS) as watch:
                watch.read()
                yield "Watched: Python", timed(lambda _: using_a_few(watch, watched[:5]))
        except kestrel.Refused:
            yield "Watched: Python", []


def measure(config: Path, folder: Path, sizes: list[int], most_reads: int) -> None:
    prices, timer, library = folder / "prices.tsv", folder / "timer", BUILD / "library"
    links = [f"-L{library}", f"-Wl,-rpath,{library}", "-lkestrel", "-lkestrel-c", "-lhiredis", "-llmdb"]
    run("g++", "-std=c++20", "-O2", f"-I{BUILD}/../include", TIMERS / "timer.cpp", "-o", timer, *links)
    java = ["java", f"-Djna.library.path={library}", "-cp", BUILD / "java/kestrel.jar", TIMERS / "Timer.java"]
    market = write_prices(folder / "market/records.csv", prices)
    wait_until((folder / "redis").exists, "Redis")
    run(timer, config, prices, folder, 0, 0)
    with kestrel.Terminal(config, sharing="attached") as terminal:
        for _ in terminal.scan_all(fields=FIELDS, timeout=300):  # Until the cache is warm.
            pass
        terminal.read(random.sample(market, min(len(market), MOST_LINES)), timeout=300)
    cells = defaultdict(list)
    for count in sizes:
        reads = max(5, most_reads * 500 // max(count, 500))
        for name, times in (
            *timings_of(timer, config, prices, folder, count, reads),
            *timings_of(*java, config, prices, count, reads),
            *time_in_python(config, market, count, reads),
        ):
            ranks = [sorted(times)[int(share * len(times))] for share in (0.5, 0.99) if times]
            cells[name].append(" / ".join(f"{each:,.{int(each < 100)}f}" for each in ranks) or "-")
    table_head("Keys", *(f"{count:,}" for count in sizes))
    for name, row in sorted(cells.items(), key=lambda item: item[0].startswith("Watched")):
        table_row(name, *row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--keys", type=int, nargs="+", default=[1, 500, 50_000])
    parser.add_argument("--reads", type=int, default=300, help="For each cell. Large reads get fewer")
    parser.add_argument("--seconds", type=int, default=700, help="Of updates, which must outlast the reads")
    options = parser.parse_args()
    enter_network_namespace()
    with (
        tempfile.TemporaryDirectory() as name,
        playing_market(Path(name), options.scale, options.seconds, RULES) as config,
    ):
        folder = Path(name)
        os.environ["XDG_STATE_HOME"] = name
        redis = ["redis-server", "--port", 0, "--unixsocket", folder / "redis", "--save", "", "--dir", folder]
        with running(KESTREL, "terminal", "--config", config), running(*redis, log=folder / "redis.log"):
            measure(config, folder, options.keys, options.reads)


if __name__ == "__main__":
    main()
