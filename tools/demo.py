"""Runs three servers, a synthetic market and three terminals, and values a portfolio live until Ctrl-C."""

import argparse
import contextlib
import csv
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

BUILD = Path(os.environ.get("KESTREL_BUILD", Path(__file__).resolve().parent.parent / "build"))
KESTREL = BUILD / "kestrel"
LAB = BUILD / "kestrel-lab"
SERVERS = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
INSTRUMENTS = 500
MARKET_SECONDS = 900

Word = str | int | float | Path


def enter_network_namespace() -> None:
    """Starts this program again where only loopback exists, so that no packet leaves the machine."""
    if "--inside" not in sys.argv:
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", *as_root, sys.executable, *sys.argv, "--inside"])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run("ip", "link", "set", "lo", "up")


def run(*command: Word, check: bool = True) -> bool:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if check and done.returncode != 0:
        sys.exit(f"{command[0]} failed: {done.stderr}")
    return done.returncode == 0


@contextlib.contextmanager
def running(log: Path | None, *command: Word) -> Iterator["subprocess.Popen[bytes]"]:
    """Without a log, the program writes to our screen. It ends with the block, or if we are killed."""
    with contextlib.ExitStack() as files:
        output = files.enter_context(log.open("ab")) if log else None
        words = ["setpriv", "--pdeathsig", "TERM", *map(str, command)]
        process = subprocess.Popen(words, stdout=output, stderr=output, start_new_session=True)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def create_feed(market: Path, feed: Path, scale: float) -> None:
    print("Generating a market...", flush=True)
    length: list[Word] = ["--seconds", 1, "--tail-seconds", MARKET_SECONDS, "--terminals", 1]
    run(LAB, "generate", "market", "--out", market, "--scale", scale, *length)
    link = json.loads((market / "link.json").read_text())
    options: dict[str, Word] = {
        "--schema": market / "schema.json",
        "--records": market / "records.csv",
        "--popularity": market / "popularity.csv",
        "--rate": link["rate_bits_per_s"],
        "--cache-bytes": link["terminal_cache_bytes"],
    }
    run(KESTREL, "create", feed, *itertools.chain(*options.items()))


def write_portfolio(market: Path, portfolio: Path) -> None:
    with (market / "popularity.csv").open(newline="") as popular, portfolio.open("w", newline="") as holdings:
        writer = csv.writer(holdings)
        writer.writerow(["symbol", "quantity"])
        for place, row in enumerate(itertools.islice(csv.DictReader(popular), INSTRUMENTS)):
            writer.writerow([row["symbol"], 100 * (1 + place % 9)])


def show(folder: Path, scale: float) -> None:
    market, feed, portfolio, log = (folder / name for name in ("market", "feed", "portfolio.csv", "log"))
    create_feed(market, feed, scale)
    write_portfolio(market, portfolio)
    with contextlib.ExitStack() as programs:

        def start(*command: Word, on_screen: bool = False) -> "subprocess.Popen[bytes]":
            return programs.enter_context(running(None if on_screen else log, *command))

        def terminal(number: int) -> list[Word]:
            return ["--config", feed / "terminal.toml", "--state", folder / f"terminal-{number}"]

        print(f"Starting three servers and three terminals. Their log is {log}", flush=True)
        started = [start(KESTREL, "local", feed)]
        while not run(KESTREL, "status", "--config", feed / "s1" / "server.toml", check=False):
            pause_unless_ended(started, log)
        for number in (1, 2):
            started.append(
                start(KESTREL, "terminal", *terminal(number), "--listen", f"127.0.0.1:780{number}")
            )
        player = start(LAB, "play", market, "--to", SERVERS)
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
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    enter_network_namespace()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, stop)
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        show(Path(folder), arguments.scale)


if __name__ == "__main__":
    main()
