"""Makes a feed for a workload of `kestrel-lab generate`."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

from rig.feed import Feed
from rig.programs import KESTREL_LAB, Failure, run, running


def record_options(workload: Path) -> list[str]:
    return [f"--schema={workload / 'schema.json'}", f"--records={workload / 'records.csv'}"]


def air_options(workload: Path) -> list[str]:
    link = json.loads((workload / "link.json").read_text())
    return [
        f"--popularity={workload / 'popularity.csv'}",
        f"--rate={link['rate_bits_per_s']}",
        f"--max-packet-bytes={link['max_packet_bytes']}",
        f"--cache-bytes={link['terminal_cache_bytes']}",
    ]


@contextlib.contextmanager
def playing_market(folder: Path, scale: float, seconds: int, valuation: object = None) -> Iterator[Path]:
    """Plays `market` on one server, with any rules of valuation. Gives the terminal file."""
    market = folder / "market"
    length = ["--seconds", 1, "--tail-seconds", seconds, "--terminals", 1]
    run(KESTREL_LAB, "generate", "market", "--out", market, "--scale", scale, *length)
    if valuation is not None:
        schema = market / "schema.json"
        schema.write_text(json.dumps({**json.loads(schema.read_text()), "valuation": valuation}))
    feed = Feed.create(folder / "feed", "--servers", 1, *record_options(market), *air_options(market))
    play = [KESTREL_LAB, "play", market, "--to", f"127.0.0.1:{feed.servers[0].port}"]
    with feed.running_locally(folder / "log"), running(*play, log=folder / "log") as player:
        yield feed.terminal_config
        if player.poll() is not None:
            raise Failure("The updates ended before the reads did, so the last figures are too good.")
