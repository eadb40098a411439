"""A terminal on A and B lines, neither of which carries enough by itself."""

import collections
import json
import random
import time

from harness import kestrel
from lines import carrying_air, terminal_on

LINES = [("127.0.0.1", 7801), ("127.0.0.1", 7802)]
SATELLITE_DELAY_S = 0.27
# Noise makes pages so large that parity cannot make up for half of their packets.
NAMES = {f"K{n:04}": random.Random(n).randbytes(200).hex() for n in range(1000)}


def two_half_lines(feed):
    """Gives each packet to one of the lines. Line B is late, as a satellite is beside a cable."""
    late = collections.deque()
    chance = random.Random(1)

    def split(packet, out):
        if packet and chance.random() < 0.5:
            out.sendto(packet, LINES[0])
        elif packet:
            late.append((time.monotonic() + SATELLITE_DELAY_S, packet))
        while late and late[0][0] <= time.monotonic():
            out.sendto(late.popleft()[1], LINES[1])

    return carrying_air(feed, split)


def read_on(lines, feed, folder, timeout_s):
    config = terminal_on(lines, feed, folder)
    options = ["--config", config, "--state", folder / "state", "--timeout", timeout_s, "--json"]
    return kestrel("read", *options, *NAMES, check=False)


def test_two_lines_that_each_lose_half_make_one_whole(make_feed, tmp_path):
    feed = make_feed(records="symbol,name\n" + "".join(f"{key},{name}\n" for key, name in NAMES.items()))
    with two_half_lines(feed):
        assert read_on(LINES[:1], feed, tmp_path / "alone", 8).returncode == 3
        feed.redis().hset("K0500", "name", "changed")
        both = read_on(LINES, feed, tmp_path / "both", 100)
    assert both.returncode == 0, both.stderr
    names = {record["key"]: record["values"]["name"] for record in json.loads(both.stdout)["records"]}
    assert names == NAMES | {"K0500": "changed"}
