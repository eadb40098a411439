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


def save(destination, place):
    (place / "schema.json").write_text(json.dumps(SCHEMA))
    (place / "records.csv").write_text(RECORDS)
    saved = place / "saved"
    saved.mkdir()
    inputs = ["--schema", place / "schema.json", "--records", place / "records.csv"]
    options = ["--servers", 1, "--rate", 600_000, "--port", 9000, "--group", "239.255.77.1:7600"]
    kestrel("create", saved / "feed", *inputs, *options)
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
    for litter in [path for path in saved.rglob("*") if path.is_socket() or path.suffix == ".log"]:
        litter.unlink()
    shutil.make_archive(str(destination / "stored"), "xztar", saved)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    folder = ROOT / "tests" / "releases" / sys.argv[1]
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        save(folder, Path(scratch))
