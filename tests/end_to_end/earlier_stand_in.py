#!/usr/bin/python3
"""Stands in for the `kestrel` of 0.4.0, and notes what happens to it beside the link by which it is run.

It answers a read once it has heard the datagram `signed`, where the real one needs the feed's signature.
"""

import argparse
import fcntl
import os
import socket
import sys
import tomllib
from pathlib import Path


def note(event):
    with (Path(sys.argv[0]).parent / "events").open("a") as events:
        print(event, file=events)


parser = argparse.ArgumentParser()
for name in ("command", "--config", "--state", "--listen"):
    parser.add_argument(name)
parser.add_argument("keys", nargs="*")
given = parser.parse_args()
if given.keys == ["K0001"]:
    sys.exit(print("answered by the earlier release"))
settings = tomllib.loads(Path(given.config).read_text())
assert set(settings) <= {"feed_id", "root_key", "lines", "cache_bytes", "link_delay_ms", "clock_bound_ms"}
fcntl.flock(os.open(given.state, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
host, port = settings["lines"][0]["address"].split(":")
line = socket.socket(type=socket.SOCK_DGRAM)
line.bind((host, int(port)))
note(f"{given.command} began {os.getpid()}")
while line.recv(10_000) != b"signed" or given.command == "terminal":
    note(f"{given.command} heard")
