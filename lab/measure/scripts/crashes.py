#!/usr/bin/python3
"""Crashes servers of a small feed, starts a majority again, and prints the wait for an acknowledgement.

The others stay off. A wait of 15 s means that none came. Exits with 1 if an acknowledged write is missing.
"""

import argparse
import json
import sys
import time
from pathlib import Path

import redis  # type: ignore[import]
from site_feed import memory_folder

from rig.feed import Feed, Server
from rig.network import enter_network_namespace

LONGEST_WAIT_S = 15
SCHEMA = {"key": "key", "fields": [{"name": name, "type": "text", "width": 12} for name in ("key", "value")]}
# How many servers there are, those that crash, the seconds between their crashes, and those that return.
STORIES = {
    "one, another 5 s later, and the first returns": (3, [0, 1], 5, [0]),
    "all three, and two return": (3, [0, 1, 2], 0, [0, 1]),
    "all five, and three return": (5, [0, 1, 2, 3, 4], 0, [0, 2, 4]),
}


def wait_for_write(server: Server, key: str) -> float:
    began = time.monotonic()
    while time.monotonic() - began < LONGEST_WAIT_S:
        try:
            redis.Redis(server.host, server.port, socket_timeout=LONGEST_WAIT_S).hset(key, "value", "1")
            return time.monotonic() - began
        except redis.RedisError:
            time.sleep(0.02)
    return LONGEST_WAIT_S


def play(folder: Path, servers: int, crashed: list[int], pause_s: float, back: list[int]) -> float:
    folder.mkdir()
    (schema := folder / "schema.json").write_text(json.dumps(SCHEMA))
    feed = Feed.create(folder / "feed", "--schema", schema, "--servers", servers, "--rate", 2_000_000)
    try:
        feed.start().redis().hset("before", "value", "1")
        for turn, place in enumerate(crashed):
            time.sleep(pause_s if turn else 0)
            feed.servers[place].kill()
        for place in back:
            feed.servers[place].start()
        wait_s = wait_for_write(first := feed.servers[back[0]], "after")
        if wait_s < LONGEST_WAIT_S and not first.redis().exists("before"):
            sys.exit("an acknowledged write is missing")
        return wait_s
    finally:
        feed.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, default=1, help="how often each story is played")
    turns = parser.parse_args().turns
    longest = 0.0
    with memory_folder() as folder:
        enter_network_namespace()
        for number, (name, story) in enumerate(STORIES.items()):
            waits = [play(folder / f"{number}-{turn}", *story) for turn in range(turns)]
            print(f"{name}: {', '.join(f'{each:.2f}' for each in waits)} s", flush=True)
            longest = max(longest, *waits)
    print(f"longest wait {longest:.2f} s")


if __name__ == "__main__":
    main()
