"""Runs three servers, a synthetic market and three terminals, and values a portfolio across channels.

It offers the traders' page, and makes fades and kills servers in turn.
"""

import argparse
import contextlib
import csv
import itertools
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import termios
import threading
import time
import tomllib
from collections.abc import Callable, Generator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

import redis  # type: ignore[import]  # noqa: E402

from rig.feed import Feed  # noqa: E402
from rig.network import enter_network_namespace, pass_inwards  # noqa: E402
from rig.programs import KESTREL, KESTREL_LAB, Failure, run, running  # noqa: E402
from rig.workload import record_options  # noqa: E402

SERVERS = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
INSTRUMENTS = 500
MARKET_SECONDS = 900
# Exchanges split their feeds by the alphabet. The channel for the rest has A to H.
CHANNELS = {"i-to-q": "IJKLMNOPQ", "r-to-z": "RSTUVWXYZ"}
PAGE_PORT = 7800
TAPE = "tape:DEMO"
FOOTER_LINES = 4
ENDS_WITH_US = ("setpriv", "--pdeathsig", "TERM")


def create_feed(market: Path, folder: Path, scale: float) -> Feed:
    print("Generating a market...", flush=True)
    length = ["--seconds", 1, "--tail-seconds", MARKET_SECONDS, "--terminals", 1]
    run(KESTREL_LAB, "generate", "market", "--out", market, "--scale", scale, *length)
    channels = [f"--channel={name}={','.join(letters)}" for name, letters in CHANNELS.items()]
    # Each channel has a fixed cost on air and in the cache, which does not shrink with the market.
    link: list[object] = [
        "--rate",
        round(40e6 * max(scale, 0.1)),
        "--cache-bytes",
        round(64e6 * max(scale, 0.25)),
    ]
    link += ["--popularity", market / "popularity.csv"]
    return Feed.create(folder, *record_options(market), *link, *channels, "--channel=trades=tape:")


def write_portfolio(market: Path, portfolio: Path) -> None:
    with (market / "popularity.csv").open(newline="") as popular, portfolio.open("w", newline="") as holdings:
        writer = csv.writer(holdings)
        writer.writerow(["symbol", "quantity"])
        # A ticker of three letters may be a currency's code, which a first valuation asks about.
        rows = (row for row in csv.DictReader(popular) if len(row["symbol"]) > 3)
        for place, row in enumerate(itertools.islice(rows, INSTRUMENTS)):
            writer.writerow([row["symbol"], 100 * (1 + place % 9)])


class Screen:
    """Shows a program's output, and below it some lines of our own."""

    def __init__(self, footer: list[str]) -> None:
        self.footer = footer
        self.shown, self.output = os.openpty() if sys.stdout.isatty() else (None, None)
        if self.shown is None:
            print(*footer, sep="\n", flush=True)

    def tell(self, news: str) -> None:
        self.footer[FOOTER_LINES - 1 :] = [news]
        if self.shown is None:
            print(news, flush=True)

    def refresh(self) -> None:
        if self.shown is None:
            return
        columns, rows = shutil.get_terminal_size()
        top = max(rows - FOOTER_LINES, 2)
        termios.tcsetwinsize(self.shown, (top, columns))
        while select.select([self.shown], [], [], 0.01)[0]:
            sys.stdout.buffer.write(os.read(self.shown, 65_536))
        lines = (
            f"\x1b[{top + 1 + n}H\x1b[2K\x1b[7m{line[:columns]}\x1b[0m" for n, line in enumerate(self.footer)
        )
        sys.stdout.buffer.write("".join(["\x1b7", *lines, "\x1b8"]).encode())
        sys.stdout.buffer.flush()


def behind_a_dish(feed: Feed, file: Path) -> list[object]:
    """Writes the file of terminals that hear the feed only while the command that this gives is running."""
    settings = feed.terminal_config.read_text()
    group, local = tomllib.loads(settings)["lines"][0]["address"], "239.254.1.1:9000"
    file.write_text(settings.replace(group, local))
    return [KESTREL, "relay", "--listen", group, "--listen-interface=lo", "--to", local, "--interface=lo"]


def mishaps(
    feed: Feed, dish: list[object], log: Path, tell: Callable[[str], None], has_total: Callable[[], bool]
) -> Generator[float, None, None]:
    """Fades and lost servers in turn, for ever. Each step gives its length, in spells."""
    while True:
        with running(*dish, log=log):
            while not has_total():
                yield 0
            tell("All is well. A server will be killed next.")
            yield 3
            (lost := feed.broadcaster()).kill()
            tell(
                f"The broadcaster, {lost.name}, has been killed. Another takes over, and the versions go on."
            )
            yield 2
            lost.start(*ENDS_WITH_US)
            tell(f"{lost.name} is back, and catches up. A fade comes next.")
            yield 3
        tell("A fade: the terminals hear nothing, so they give no total. No trade will be lost.")
        yield 1


def trade(feed: Feed, symbol: str) -> None:
    """Trades at the instrument's last price, through any server that works."""
    for server in itertools.cycle(feed.servers):
        with contextlib.suppress(redis.RedisError), server.redis() as client:
            client.xadd(TAPE, {"last": client.hget(symbol, "last") or "", "volume": 100}, maxlen=1000)
        time.sleep(0.2)


def show(folder: Path, scale: float, spell: float, port: int) -> None:
    market, portfolio, log, config = (
        folder / name for name in ("market", "portfolio.csv", "log", "terminal.toml")
    )
    feed = create_feed(market, folder / "feed", scale)
    write_portfolio(market, portfolio)
    symbol = portfolio.read_text().splitlines()[1].split(",")[0]
    dish = behind_a_dish(feed, config)
    with contextlib.ExitStack() as programs:

        def terminal(number: int) -> list[object]:
            return ["--config", config, "--state", folder / f"terminal-{number}"]

        print(f"Starting three servers and three terminals. Their logs are in {folder}", flush=True)
        print("The portfolio spans three channels, and each total is of one version.", flush=True)
        programs.callback(feed.kill)
        for server in feed.servers:
            server.start(*ENDS_WITH_US)
        feed.wait_until_healthy()
        started = [
            programs.enter_context(
                running(KESTREL, "terminal", *terminal(number), "--listen", address, log=log)
            )
            for number, address in enumerate((f"127.0.0.1:{port}", "127.0.0.2:7802"), 1)
        ]
        player = programs.enter_context(running(KESTREL_LAB, "play", market, "--to", SERVERS, log=log))
        page = f"http://127.0.0.1:{port}/"
        screen = Screen(
            [
                f"The traders' page: {page}",
                f"Open this portfolio there: {portfolio}",
                f"Trades in {symbol}: {page}?find={TAPE}",
            ]
        )
        shown = None if screen.output is None else Path(os.ttyname(screen.output))
        started.append(
            programs.enter_context(running(KESTREL, "value", portfolio, "--watch", *terminal(3), log=shown))
        )
        first = programs.enter_context(running(KESTREL, "value", portfolio, *terminal(3), log=log))
        steps = programs.enter_context(
            contextlib.closing(mishaps(feed, dish, log, screen.tell, lambda: first.poll() is not None))
        )
        threading.Thread(target=trade, args=(feed, symbol), daemon=True).start()
        due = 0.0
        while player.poll() != 0:
            if time.monotonic() >= due:
                due = next(steps) * spell + time.monotonic()
            screen.refresh()
            pause_unless_ended([*started, player], log)
    print(f"The market has closed, after {MARKET_SECONDS // 60} minutes.")


def listen_for_browsers() -> socket.socket:
    try:
        return socket.create_server(("127.0.0.1", PAGE_PORT))
    except OSError:
        return socket.create_server(("127.0.0.1", 0))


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
    parser.add_argument(
        "--spell", type=float, default=5, help="seconds of a fade, which sets the pace of all mishaps"
    )
    arguments = parser.parse_args()
    browsers = listen_for_browsers()
    enter_network_namespace()
    port = pass_inwards(browsers)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, stop)
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        show(Path(folder), arguments.scale, arguments.spell, port)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
