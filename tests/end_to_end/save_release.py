"""Saves what this release stores, for later releases to prove that they still read it.

    make release-samples

The keys in the result guard nothing but this feed of made-up records.
"""

import json
import shutil
import tempfile
from pathlib import Path

from harness import KESTREL, RECORDS, ROOT, SCHEMA, Feed, kestrel
from rig.network import enter_network_namespace
from rig.programs import running
from server_rig import open_run, send_batch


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
        with running(KESTREL, "archive", saved / "past", "--config", feed.servers[0].config):
            kestrel("inspect", *terminal, "--seconds", 6, "--record", destination / "air")
        (destination / "air.json").write_text(
            kestrel("inspect", "--from", destination / "air", "--json").stdout
        )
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
        run = open_run(feed.redis())
        receipt = send_batch(feed.redis(), run, 1, "K0001", 1)
        (saved / "run.json").write_text(json.dumps({"run": run, "receipt": receipt}))
        kestrel("read", "K0001", "--config", feed.terminal_config, "--state", saved / "state")
        for server in feed.servers:
            server.stop()
    finally:
        feed.kill()
    pack(saved, destination / "cluster")


def save_settings(destination, earlier):
    """They start as the last release's, and whoever adds a setting adds it there."""
    settings = (earlier / "feed.toml").read_text()
    (destination / "feed.toml").write_text(settings.replace(earlier.name, destination.name))


if __name__ == "__main__":
    enter_network_namespace()
    releases = ROOT / "tests" / "releases"
    version = kestrel("--version").stdout.split()[1]
    last = max(path for path in releases.iterdir() if path.name != version)
    with tempfile.TemporaryDirectory() as scratch:
        samples = Path(scratch) / version
        samples.mkdir()
        save(samples, Path(scratch))
        save_cluster(samples, Path(scratch))
        save_settings(samples, last)
        shutil.copytree(samples, releases / version, dirs_exist_ok=True)
