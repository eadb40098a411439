"""Runs three servers, a synthetic market and three terminals, and values a portfolio across channels."""

import argparse
import contextlib
import csv
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.feed import Feed  # noqa: E402
from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import KESTREL, KESTREL_LAB, Failure, run, running  # noqa: E402
from rig.workload import air_options, record_options  # noqa: E402

SERVERS = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
INSTRUMENTS = 500
MARKET_SECONDS = 900
# Exchanges split their feeds by the alphabet. The channel for the rest has A to H.
CHANNELS = {"i-to-q": "IJKLMNOPQ", "r-to-z": "RSTUVWXYZ"}


def create_feed(market: Path, folder: Path, scale: float) -> Feed:
    print("Generating a market...", flush=True)
    length = ["--seconds", 1, "--tail-seconds", MARKET_SECONDS, "--terminals", 1]
    run(KESTREL_LAB, "generate", "market", "--out", market, "--scale", scale, *length)
    channels = [f"--channel={name}={','.join(letters)}" for name, letters in CHANNELS.items()]
    return Feed.create(folder, *record_options(market), *air_options(market), *channels)


def write_portfolio(market: Path, portfolio: Path) -> None:
    with (market / "popularity.csv").open(newline="") as popular, portfolio.open("w", newline="") as holdings:
        writer = csv.writer(holdings)
        writer.writerow(["symbol", "quantity"])
        # A ticker of three letters may be a currency's code, which a first valuation asks about.
        rows = (row for row in csv.DictReader(popular) if len(row["symbol"]) > 3)
        for place, row in enumerate(itertools.islice(rows, INSTRUMENTS)):
            writer.writerow([row["symbol"], 100 * (1 + place % 9)])


def show(folder: Path, scale: float) -> None:
    market, portfolio, log = (folder / name for name in ("market", "portfolio.csv", "log"))
    feed = create_feed(market, folder / "feed", scale)
    write_portfolio(market, portfolio)
    with contextlib.ExitStack() as programs:

        def start(*command: object, on_screen: bool = False) -> "subprocess.Popen[bytes]":
            return programs.enter_context(running(*command, log=None if on_screen else log))

        def terminal(number: int) -> list[object]:
            return ["--config", feed.terminal_config, "--state", folder / f"terminal-{number}"]

        print(f"Starting three servers and three terminals. Their log is {log}", flush=True)
        print("The portfolio spans three channels, and each total is of one version.", flush=True)
        started = [programs.enter_context(feed.running_locally(log))]
        for number in (1, 2):
            started.append(
                start(KESTREL, "terminal", *terminal(number), "--listen", f"127.0.0.1:780{number}")
            )
        player = start(KESTREL_LAB, "play", market, "--to", SERVERS)
        started.append(start(KESTREL, "value", portfolio, "--watch", *terminal(3), on_screen=True))
        while player.poll() != 0:
            pause_unless_ended([*started, player], log)
    print(f"The market has closed, after {MARKET_SECONDS // 60} minutes.")


def pause_unless_ended(programs: list["subprocess.Popen[bytes]"], log: Path) -> None:
    if any(program.poll() for program in programs):
        sys.exit(f"{log.read_text(errors='replace')[-3000:]}\nA part of the demo has failed.")
    time.sleep(0.2)


def stop(*_: object) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    sys.exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.05, help="1 is 2 million records at 40 Mbit/s")
    arguments = parser.parse_args()
    enter_network_namespace()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, stop)
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        show(Path(folder), arguments.scale)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
