"""Runs three servers and a market, and values a portfolio across channels, through a fade and a crash."""

import argparse
import collections
import contextlib
import csv
import itertools
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.feed import Feed, Server  # noqa: E402
from rig.network import enter_network_namespace, pass_inwards  # noqa: E402
from rig.programs import KESTREL, KESTREL_LAB, Failure, run, running, wait_until  # noqa: E402
from rig.workload import air_options, record_options  # noqa: E402

SERVERS = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
INSTRUMENTS = 500
MARKET_SECONDS = 900
STALE_SECONDS = 3
DESK_GROUP = "239.254.1.1:9000"
# Exchanges split their feeds by the alphabet. The channel for the rest has A to H.
CHANNELS = {"i-to-q": "IJKLMNOPQ", "r-to-z": "RSTUVWXYZ"}


def create_feed(market: Path, folder: Path, scale: float) -> Feed:
    print("Generating a market...", flush=True)
    length = ["--seconds", 1, "--tail-seconds", MARKET_SECONDS, "--terminals", 1]
    run(KESTREL_LAB, "generate", "market", "--out", market, "--scale", scale, *length)
    channels = [f"--channel={name}={','.join(letters)}" for name, letters in CHANNELS.items()]
    return Feed.create(folder, *record_options(market), *air_options(market), *channels)


def write_portfolio(market: Path, portfolio: Path) -> None:
    with (market / "popularity.csv").open(newline="") as popular:
        # A ticker of three letters may be a currency's code, which a first valuation asks about.
        tickers = (row["symbol"] for row in csv.DictReader(popular) if len(row["symbol"]) > 3)
        symbols = list(itertools.islice(tickers, INSTRUMENTS))
    with portfolio.open("w", newline="") as holdings:
        writer = csv.writer(holdings)
        writer.writerow(["symbol", "quantity"])
        writer.writerows([symbol, 100 * (1 + place % 9)] for place, symbol in enumerate(symbols))
    channel_of = {letter: name for name, letters in CHANNELS.items() for letter in letters}
    counts = collections.Counter(channel_of.get(symbol[0], "rest") for symbol in symbols)
    shares = ", ".join(f"{count} in {name}" for name, count in sorted(counts.items()))
    print(f"The portfolio's instruments are in {len(counts)} channels: {shares}.", flush=True)


class Demo:
    """The desk hears the air through a relay, which stands in for its dish."""

    def __init__(self, feed: Feed, folder: Path, programs: contextlib.ExitStack) -> None:
        self.feed, self.folder, self.programs = feed, folder, programs
        self.log = folder / "log"
        self.parts: dict[str, subprocess.Popen[bytes]] = {}
        self.totals = programs.enter_context((folder / "totals").open("w+"))
        self.last_line = ""
        self.group = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"]

    def start(self, name: str, *command: object, log: Path | None = None) -> None:
        self.parts[name] = self.programs.enter_context(running(*command, log=log or self.log))

    def start_server(self, server: Server) -> None:
        self.start(server.name, KESTREL, "serve", server.config, "--log-name")

    def start_dish(self) -> None:
        line = ["--listen", self.group, "--listen-interface=lo", "--to", DESK_GROUP, "--interface=lo"]
        self.start("dish", KESTREL, "relay", *line)

    def start_all(self, market: Path, portfolio: Path, port: int) -> None:
        config = self.folder / "desk.toml"
        config.write_text(self.feed.terminal_config.read_text().replace(self.group, DESK_GROUP))
        desk = ["--config", config, "--state", self.folder / "desk"]
        self.start("terminal", KESTREL, "terminal", *desk, "--listen", f"127.0.0.1:{port}")
        self.watch_until(lambda: "Serving" in self.log.read_text(), "the terminal")
        for server in self.feed.servers:
            self.start_server(server)
        self.start_dish()
        self.watch_until(self.feed.healthy, "a healthy feed")
        self.start("market", KESTREL_LAB, "play", market, "--to", SERVERS)
        watch = ["value", portfolio, "--watch", "--interval", 1]
        self.start("watch", KESTREL, *watch, *desk, log=Path(self.totals.name))

    def watch_until(self, condition: Callable[[], bool], what: str) -> None:
        """Meanwhile it prints the desk's totals."""

        def probe() -> bool:
            for line in self.totals.readlines():
                print(line, end="", flush=True)
                self.last_line = line
            if any(part.poll() for part in self.parts.values()):
                sys.exit(f"{self.log.read_text(errors='replace')[-3000:]}\nA part of the demo has failed.")
            return condition()

        wait_until(probe, what, 2 * MARKET_SECONDS)

    def watch_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.watch_until(lambda: time.monotonic() > end, "time to pass")

    def watch_until_it_says(self, word: str) -> None:
        self.last_line = ""
        self.watch_until(lambda: word in self.last_line, word)

    def watch_prices(self, seconds: float) -> None:
        self.watch_until_it_says("positions")
        self.watch_for(seconds)

    def fade(self) -> None:
        announce("A fade: the desk hears nothing for a while. It says so, and shows no old total.")
        self.parts.pop("dish").kill()
        self.watch_until_it_says("STALE")
        self.watch_for(STALE_SECONDS)
        announce("The signal is back. The desk catches up from the air alone.")
        self.start_dish()

    def crash(self, pause: float) -> None:
        victim = self.feed.broadcaster()
        announce(f"Killing {victim.name}, the server that is broadcasting.")
        killed = self.parts.pop(victim.name)
        killed.kill()
        killed.wait()
        began, successor = time.monotonic(), self.feed.broadcaster()
        announce(f"{successor.name} took over in {time.monotonic() - began:.1f} s. The versions go on.")
        self.watch_prices(pause)
        self.start_server(victim)
        self.watch_until(lambda: victim.status().get("role") in ("standby", "broadcaster"), "its return")
        announce(f"{victim.name} has been started again, and has caught up.")


def announce(sentence: str) -> None:
    print(f"\n== {sentence}\n", flush=True)


def show(folder: Path, scale: float, pause: float, port: int) -> None:
    market, portfolio = folder / "market", folder / "portfolio.csv"
    feed = create_feed(market, folder / "feed", scale)
    write_portfolio(market, portfolio)
    page = f"The traders' page is at http://127.0.0.1:{port}/ . Open {portfolio} on it."
    with contextlib.ExitStack() as programs:
        demo = Demo(feed, folder, programs)
        print(f"Starting three servers and a desk. Their log is {demo.log}", flush=True)
        demo.start_all(market, portfolio, port)
        announce(page)
        demo.watch_prices(2 * pause)
        demo.fade()
        demo.watch_prices(pause)
        demo.crash(pause)
        announce(f"{page} Ctrl-C ends the demo.")
        demo.watch_until(lambda: demo.parts["market"].poll() == 0, "the close")
    print(f"The market has closed, after {MARKET_SECONDS // 60} minutes.")


def stop(*_: object) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    sys.exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.05, help="1 is 2 million records at 40 Mbit/s")
    parser.add_argument("--pause", type=float, default=8, help="the seconds between faults")
    arguments = parser.parse_args()
    outside = socket.create_server(("127.0.0.1", 0))
    enter_network_namespace()
    port = pass_inwards(outside)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, stop)
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        show(Path(folder), arguments.scale, arguments.pause, port)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
