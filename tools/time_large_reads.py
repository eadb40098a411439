"""Shows what large reads, pauses and a large batch cost a terminal in memory and in later waits."""

import argparse
import csv
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.feed import Feed  # noqa: E402
from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import BUILD  # noqa: E402
from rig.workload import playing_market  # noqa: E402

PORTFOLIO = 500
WARM_UP_S = 35


class Reader:
    """A C++ program that reads whole records, or some fields, from a terminal of its own."""

    def __init__(self, config: Path, state: Path, keys: list[str], fields: list[str]) -> None:
        command = [str(BUILD / "examples/time_reads"), str(config), *fields]
        environment = os.environ | {"XDG_STATE_HOME": str(state)}
        self.program = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.keys = keys

    def read(self, count: int) -> float:
        assert self.program.stdin and self.program.stdout
        keys = random.sample(self.keys, min(count, len(self.keys)))
        print(*keys, sep="\t", file=self.program.stdin, flush=True)
        return float(self.program.stdout.readline().split()[0])

    def report(self, name: str, count: int) -> None:
        first = self.read(count)
        later = max(self.read(PORTFOLIO) for _ in range(5))
        lines = Path(f"/proc/{self.program.pid}/status").read_text().splitlines()
        peak, now = (
            int(line.split()[1]) * 1024 / 1e6 for line in lines if line.startswith(("VmHWM", "VmRSS"))
        )
        print(f"{name:32}{first:10.0f}{later:16.0f}{peak:9.0f}{now:8.0f}", flush=True)

    def pause(self, seconds: float) -> None:
        self.program.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.program.send_signal(signal.SIGCONT)
        self.report(f"stopped for {seconds} s", PORTFOLIO)


def publish_large_batch(feed: Path, keys: list[str]) -> None:
    """It takes a few kilobytes on air, and 16,000 bytes a record once decoded."""
    batch = Feed(feed).redis().pipeline(transaction=True)
    for key in keys:
        batch.hset(key, "name", "a" * 15_800)
    batch.execute()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="1 is 2 million records at 40 Mbit/s")
    scale = parser.parse_args().scale
    enter_network_namespace()
    with tempfile.TemporaryDirectory(prefix="kestrel-large-") as scratch:
        folder = Path(scratch)
        with playing_market(folder, scale, seconds=240) as config:
            with (folder / "market/records.csv").open(newline="") as file:
                keys = [row[0] for row in csv.reader(file)][1:]
            prices = Reader(config, folder / "prices", keys, ["bid", "ask", "last"])
            records = Reader(config, folder / "records", keys, [])
            paused = Reader(config, folder / "paused", keys, [])
            try:
                time.sleep(WARM_UP_S)
                print(f"{'':32}{'ms':>10}{'next 500, ms':>16}{'peak MB':>9}{'now MB':>8}")
                records.report("500 whole records", PORTFOLIO)
                prices.report("50,000 prices", round(50_000 * scale))
                records.report("100,000 whole records", round(100_000 * scale))
                for seconds in (0.5, 3, 12, 30):
                    paused.pause(seconds)
                publish_large_batch(folder / "feed", random.sample(keys, round(5500 * scale)))
                paused.report("after a batch of 87 MB", PORTFOLIO)
                print(f"load {os.getloadavg()[0]:.0f}")
            finally:
                for reader in (prices, records, paused):
                    reader.program.kill()


if __name__ == "__main__":
    main()
