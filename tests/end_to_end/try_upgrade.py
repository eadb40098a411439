"""Upgrades a running feed from an earlier release's real program, by the changelog's steps.

    /usr/bin/python3 tests/end_to_end/try_upgrade.py OLD_KESTREL [--tls]

test_releases.py checks what it can without that program.
"""

import contextlib
import functools
import json
import sys
import tempfile
from pathlib import Path

from harness import Feed, kestrel, wait_until
from rig import programs
from rig.network import enter_network_namespace
from save_release import write_inputs
from server_rig import Publisher
from terminal_daemon import Daemon


@contextlib.contextmanager
def using(program):
    usual, programs.KESTREL = programs.KESTREL, program
    try:
        yield
    finally:
        programs.KESTREL = usual


def create(place, options):
    feed = Feed.create(place / "feed", *write_inputs(place), "--rate", 2_000_000, *options)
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


def check_old_files_open(feed, place):
    assert json.loads(kestrel("inspect", "--from", place / "air", "--json").stdout)["versions"]["missed"] == 0
    for server in feed.servers:
        assert server.stop() == 0
    kestrel("restore", "--config", feed.servers[0].config, place / "backup")
    assert feed.start().redis().hget("desk:10", "volume") == "10"
    print("The old recording opened, and the old backup was restored.")


def upgrade(feed, place, old):
    with contextlib.ExitStack() as old_terminal:
        with using(old):
            publisher = Publisher(feed.start().servers)
            publisher.advance()
            daemon = old_terminal.enter_context(Daemon(feed, place / "state"))
            kestrel("inspect", "--config", feed.terminal_config, "--seconds", 3, "--record", place / "air")
            kestrel("backup", "--config", feed.servers[0].config, place / "backup")
        check_mixed_servers_are_refused(feed, publisher, old)
        before = read_published(daemon, publisher)
        for server in feed.servers:
            assert server.stop() == 0
        feed.start()
        publisher.advance(100)
        check_old_terminal_gives_no_answer(daemon)
    publisher.check(feed.servers[0])
    with Daemon(feed, place / "state") as daemon:
        after = read_published(daemon, publisher)
        assert not [warning for warning in daemon.call("/v1/status")[1]["warnings"] if "saved" in warning]
    assert after["lineage"] == before["lineage"] and after["version"] > before["version"]
    print(f"All {len(publisher.replies)} acknowledged batches are there, once each, in the same lineage.")
    check_old_files_open(feed, place)


if __name__ == "__main__":
    enter_network_namespace()
    old_program = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as scratch:
        with using(old_program):
            upgraded = create(Path(scratch), sys.argv[2:])
        try:
            upgrade(upgraded, Path(scratch), old_program)
        finally:
            upgraded.kill()
