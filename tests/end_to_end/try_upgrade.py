"""Upgrades a running feed from each earlier release, by the changelog's steps and under load.

    make upgrades [ONLY=0.2.0]

It builds each release from this repository's history. test_releases.py checks what it can without them.
"""

import contextlib
import functools
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from harness import BUILD, ROOT, Feed, kestrel, wait_until
from released_programs import check_programs
from rig import programs
from rig.network import enter_network_namespace
from rig.programs import run
from save_release import write_inputs
from server_rig import checkpoint_every_second
from terminal_daemon import Daemon
from ticking import Ticker, watching_ticks

COMMITS = {
    "0.1.0": "a97ffdc",
    "0.2.0": "b12fc83",
    "0.3.0": "e6cc970",
    "0.4.0": "04a0652c",
    "0.5.0": "1436bd79",
    "0.6.0": "bfdabda4",
    "0.7.0": "b725ed99",
}
# These have today's air, and the feed names their runs.
SAME_AIR = {"0.5.0", "0.6.0", "0.7.0"}


def built_tree(release):
    tree = BUILD / "releases" / COMMITS[release]
    if not (tree / "build" / "kestrel").exists():
        tree.mkdir(parents=True, exist_ok=True)
        run("git", "archive", "--output", tree / "source.tar", COMMITS[release], cwd=ROOT)
        shutil.unpack_archive(tree / "source.tar", tree)
        run("make", "-C", tree, capture_output=False)
    return tree


@contextlib.contextmanager
def using(program):
    usual, programs.KESTREL = programs.KESTREL, program
    try:
        yield
    finally:
        programs.KESTREL = usual


def create(place, options):
    feed = Feed.create(place / "feed", *write_inputs(place), "--rate", 8_000_000, *options)
    checkpoint_every_second(feed)
    if "--tls" in options:
        for server in feed.servers:
            authority = str(feed.folder / "authority.pem")
            server.redis = functools.partial(server.redis, ssl=True, ssl_ca_certs=authority)
    return feed


def read_published(daemon, publisher):
    sequences = range(1, len(publisher.replies) + 1)
    wait_until(lambda: daemon.call("/v1/status")[1]["version"] >= publisher.replies[sequences[-1] - 1][0][0])
    status, answer = daemon.call("/v1/read", {"keys": [publisher.key(number) for number in sequences]})
    assert status == 200, answer
    assert [int(record["values"]["volume"]) for record in answer["records"]] == list(sequences)
    return answer


def check_mixed_servers_are_refused(feed, publisher, old):
    early = feed.servers[-1]
    assert early.stop() == 0
    early.start()
    wait_until(lambda: "waiting for s1, s2 to answer" in early.log.read_text().rpartition("stopping")[2])
    publisher.advance(100)
    assert early.status()["role"] == "starting" and not feed.healthy()
    with using(old):
        assert not feed.healthy()
    print(
        "A new server waited beside two old ones, which went on. It logged:",
        *early.status()["warnings"],
        sep="\n  ",
    )


def check_old_terminal_gives_no_answer(daemon):
    wait_until(lambda: daemon.call("/v1/status")[1]["cause"] == "unknown_format", "unknown_format")
    status, reply = daemon.call("/v1/read?key=K0001&timeout_ms=15000")
    assert (status, reply["cause"]) == (503, "unknown_format"), reply
    print(f"The old terminal gave no answer in 15 s: {reply['state']}, {reply['cause']}: {reply['reason']}")


def check_old_files_open(feed, place, backed_up):
    assert json.loads(kestrel("inspect", "--from", place / "air", "--json").stdout)["versions"]["missed"] == 0
    feed.restore(place / "backup")
    client = feed.start().redis()
    tick = int(client.hget("K0001", "volume"))
    assert tick >= backed_up and client.exists(*(f"desk:{number}" for number in range(1, tick + 2))) == tick
    print("The old recording opened, and the old backup was restored.")


def upgrade(feed, place, old, same_air):
    ticks = []
    with contextlib.ExitStack() as old_terminal:
        with using(old):
            publisher = Ticker(feed.start().servers, run_id=None if same_air else "desk")
            publisher.advance()
            daemon = old_terminal.enter_context(Daemon(feed, place / "state"))
            old_terminal.enter_context(watching_ticks(daemon, ticks))
            kestrel("inspect", "--config", feed.terminal_config, "--seconds", 3, "--record", place / "air")
            backed_up = len(publisher.replies)
            kestrel("backup", "--config", feed.servers[0].config, place / "backup")
        check_mixed_servers_are_refused(feed, publisher, old)
        before = read_published(daemon, publisher)
        for server in feed.servers:
            assert server.stop() == 0
        feed.start()
        publisher.advance(100)
        if same_air:
            read_published(daemon, publisher)
            print("The old terminal went on answering.")
        else:
            check_old_terminal_gives_no_answer(daemon)
    assert list((place / "state").glob("*.floor"))
    with Daemon(feed, place / "state") as daemon, watching_ticks(daemon, ticks):
        publisher.advance(100)
        publisher.check(feed.servers[0])
        after = read_published(daemon, publisher)
        assert not [warning for warning in daemon.call("/v1/status")[1]["warnings"] if "saved" in warning]
    assert after["lineage"] > before["lineage"] and after["version"] > before["version"]
    print(f"All {len(publisher.replies)} acknowledged batches are there, once each.")
    print(f"None of a watch's {len(ticks)} answers was mixed or went back.")
    check_old_files_open(feed, place, backed_up)


@contextlib.contextmanager
def scratch_folder():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_STATE_HOME"] = f"{scratch}/default-state"
        os.environ["XDG_CONFIG_HOME"] = f"{scratch}/default-config"
        yield Path(scratch)


def try_release(release, tree):
    old = tree / "build" / "kestrel"
    for options in ([], ["--tls"]):
        print("== From", release, *options, flush=True)
        with scratch_folder() as place:
            with using(old):
                feed = create(place, options)
            try:
                upgrade(feed, place, old, release in SAME_AIR)
            finally:
                feed.kill()
    with scratch_folder() as place:
        check_programs(tree, place)


if __name__ == "__main__":
    trees = {release: built_tree(release) for release in sys.argv[1:] or COMMITS}
    enter_network_namespace()
    for each in trees.items():
        try_release(*each)
