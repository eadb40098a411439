#!/usr/bin/python3
"""Times an overnight roll of the market workload while a terminal reads, and checks every answer.

Usage: tools/time_roll.py WORKLOAD [options for kestrel load]
"""

import contextlib
import csv
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from decimal import Decimal
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.feed import Feed  # noqa: E402
from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import KESTREL, running  # noqa: E402
from rig.workload import record_options  # noqa: E402

TERMINAL = "127.0.0.1:7800"
CHECKED = ["bid", "ask"]
DAY_NS = 86_400 * 10**9

Quote = list[Decimal | None] | None  # None for a key that is not listed, or is marked as dropped.


def quote_of(values: dict[str, str] | None) -> Quote:
    if values is None or values.get("dropped_on"):
        return None
    return [Decimal(values[f]) if values.get(f) else None for f in CHECKED]


def next_day(row: dict[str, str]) -> dict[str, str]:
    move = Decimal(random.randint(1, 500)) / 100
    prices = {f: str(Decimal(row[f]) + move) for f in ("bid", "ask", "last", "previous_close") if row[f]}
    later = DAY_NS + random.randrange(10**12)
    times = {f: str(int(row[f]) + later) for f in ("exchange_time", "receive_time")}
    return row | prices | times | {"high": "", "low": "", "volume": "0", "sequence": "0"}


def write_next_day(today: Path, tomorrow: Path) -> dict[str, tuple[Quote, Quote]]:
    """A tenth of the keys expire, a twentieth are new, and the rest change. Gives a sample's two states."""
    sample = {}
    with today.open() as source, tomorrow.open("w") as target:
        rows = csv.DictReader(source)
        writer = csv.DictWriter(target, rows.fieldnames or [])
        writer.writeheader()
        for number, row in enumerate(rows):
            draw = random.random()
            after = None if draw < 0.1 else next_day(row)
            if after:
                writer.writerow(after)
            if draw < 0.05:
                writer.writerow(row | {"symbol": row["symbol"] + ".2"})
            if number % 20 == 0:
                sample[row["symbol"]] = (quote_of(row), quote_of(after))
    return sample


def read(keys: list[str]) -> tuple[dict[str, Quote], dict[str, Any]]:
    """Asks until the terminal answers. Gives the quotes and the whole answer."""
    body = json.dumps({"keys": keys, "fields": [*CHECKED, "dropped_on"]}).encode()
    request = urllib.request.Request(f"http://{TERMINAL}/v1/read", body, {"Content-Type": "application/json"})
    while True:
        with contextlib.suppress(urllib.error.URLError):
            answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
            return {r["key"]: quote_of(r["values"]) for r in answer["records"]}, answer
        time.sleep(0.2)


def watch(load: "subprocess.Popen[bytes]", sample: dict[str, tuple[Quote, Quote]]) -> None:
    keys, waits, ages = list(sample), [], []
    while load.poll() is None:
        start = time.monotonic()
        quotes, answer = read(random.sample(keys, 500))
        waits.append(1000 * (time.monotonic() - start))
        ages.append(answer["age_ms"])
        assert all(quote in sample[key] for key, quote in quotes.items()), "a record is of neither day"
        one_day = any(all(quote == sample[key][day] for key, quote in quotes.items()) for day in (0, 1))
        assert one_day or answer["unfinished_load"], "an answer mixes the days without saying so"
        time.sleep(0.2)
    assert load.returncode == 0
    for name, figures in (("wait", sorted(waits)), ("age", sorted(ages))):
        median, p99 = figures[len(figures) // 2], figures[len(figures) * 99 // 100]
        print(
            f"{len(figures)} reads, {name} in ms: median {median:.0f}, p99 {p99:.0f}, most {figures[-1]:.0f}"
        )
    time.sleep(10)
    last, _ = read(keys[::5])
    assert all(quote == sample[key][1] for key, quote in last.items()), "a record is still of the first day"


def main(workload: Path, scratch: Path, options: list[str]) -> None:
    enter_network_namespace()
    random.seed(1)
    sample = write_next_day(workload / "records.csv", scratch / "next.csv")
    feed = Feed.create(scratch / "feed", *record_options(workload))
    terminal = ["--config", feed.terminal_config, "--state", scratch / "state", "--listen", TERMINAL]
    roll = [scratch / "next.csv", "--config", feed.servers[0].config, "--replace", *options]
    with feed.running_locally(), running(KESTREL, "terminal", *terminal):
        read(list(sample)[::5])
        with running(KESTREL, "load", *roll) as load:
            watch(load, sample)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]), Path(folder), sys.argv[2:])
