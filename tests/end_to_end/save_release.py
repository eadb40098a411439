"""Saves what this release stores, for later releases to prove that they still read it.

    unshare -n /usr/bin/python3 tests/end_to_end/save_release.py 0.1.0

The keys in the result guard nothing but this feed of made-up records.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import RECORDS, ROOT, SCHEMA, Feed, kestrel
from server_rig import send_batch


def write_inputs(place):
    (place / "schema.json").write_text(json.dumps(SCHEMA))
    (place / "records.csv").write_text(RECORDS)
    return ["--schema", place / "schema.json", "--records", place / "records.csv"]


def pack(folder, archive):
    for litter in [path for path in folder.rglob("*") if path.is_socket() or path.suffix in (".log", ".tmp")]:
        litter.unlink()
    shutil.make_archive(str(archive), "xztar", folder)


def save(destination, place):
    saved = place / "saved"
    saved.mkdir()
    options = ["--servers", 1, "--rate", 600_000, "--port", 9000, "--group", "239.255.77.1:7600"]
    kestrel("create", saved / "feed", *write_inputs(place), *options)
    feed = Feed(saved / "feed").start()
    try:
        terminal = ["--config", feed.terminal_config]
        feed.redis().hset("K0001", "bid", "7.25")
        feed.redis().delete("K0002")
        kestrel("backup", "--config", feed.servers[0].config, saved / "feed.backup")
        kestrel("read", "--prefix", "K", *terminal, "--state", saved / "state")
        # These two are only in the log, and the saved cache has missed them.
        feed.redis().hset("NEW", mapping={"bid": "1.50", "name": "Listed after the checkpoint"})
        feed.redis().hset("K0003", "bid", "9.75")
        kestrel("inspect", *terminal, "--seconds", 6, "--record", destination / "air")
    finally:
        feed.kill()
    pack(saved, destination / "stored")


def save_cluster(destination, place):
    """Three servers and a terminal, stopped in good order as for an upgrade."""
    saved = place / "cluster"
    saved.mkdir()
    options = ["--servers", 3, "--rate", 2_000_000, "--port", 9000, "--group", "239.255.77.1:7600"]
    feed = Feed.create(saved / "feed", *write_inputs(place), *options).start()
    try:
        (saved / "receipt.json").write_text(json.dumps(send_batch(feed.redis(), "desk", 1, "K0001", 1)))
        kestrel("read", "K0001", "--config", feed.terminal_config, "--state", saved / "state")
        for server in feed.servers:
            server.stop()
    finally:
        feed.kill()
    pack(saved, destination / "cluster")


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    folder = ROOT / "tests" / "releases" / sys.argv[1]
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        save(folder, Path(scratch))
        save_cluster(folder, Path(scratch))
