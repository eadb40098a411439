"""Open faults of the operators' commands, as strict expected failures. Each has a file in journal/bugs."""

import contextlib
import json
import os
import subprocess

import pytest
import redis

from harness import KESTREL, kestrel, wait_until
from terminal_daemon import Daemon
from test_known_faults import known_fault
from test_seats import await_reading, install, reading, seats, write_list
from test_upkeep_faults import command


def restore_beside_a_limited_seat(feed, backup, folder):
    """Seat 1 has only the channel `rest`, and must never read K0200."""
    server, listed = feed.servers[0], write_list(folder, {1: "rest", 2: "options"})
    seats(feed, "apply", listed)
    with Daemon(feed, folder / "state", install(feed, folder, 1)) as daemon:
        await_reading(daemon, [100, "not_entitled", "not_entitled"])
        done = command(server, "restore", backup, "--seats", listed, check=False)
        if done.returncode != 0:
            assert "other channels' seats would read" in done.stderr
            return
        wait_until(lambda: accepts(server), "a write")
        seen = wait_until(lambda: (now := reading(daemon))[0] == 7 and now, "the restored feed")
        if seen[1] != "not_entitled":
            pytest.fail(f"the seat reads {seen[1]}")


def accepts(server, **login):
    with contextlib.suppress(redis.RedisError):
        return server.redis(**login).hset("K0001", "volume", 7) == 0


@known_fault("a restore compares only the names of the channels")
def test_a_backup_from_before_a_rebuild_gives_no_seat_the_keys_that_it_moved(make_feed, tmp_path):
    first = make_feed("--encrypted", "--channel", "options=K03")
    command(first.servers[0], "backup", tmp_path / "backup")
    first.kill()
    feed = make_feed("--root", first.folder / "root.key", "--channel", "options=K02,K03")
    restore_beside_a_limited_seat(feed, tmp_path / "backup", tmp_path)


@known_fault("a restore compares only the names of the channels")
def test_a_backup_from_the_middle_of_a_split_gives_no_seat_its_keys(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    server = feed.servers[0]
    with unheard("239.255.78.1"):
        command(server, "add-channel", "options", "K02", "K03", "--no-wait")
        command(server, "backup", tmp_path / "backup")
    command(server, "add-channel", "options", "K02", "K03")
    with unheard("239.255.78.1"):
        restore_beside_a_limited_seat(feed, tmp_path / "backup", tmp_path)


@contextlib.contextmanager
def unheard(group):
    """A split lasts for as long as its group is dropped, as one of a large market would."""
    chain = f"chain drops {{ type filter hook input priority 0; ip daddr {group} drop; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip split {{\n{chain}\n}}\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "split"], check=True)


@known_fault("a restore asks for the publishers long before it stops the feed")
def test_a_credential_that_is_revoked_during_a_restore_stays_revoked(make_feed, tmp_path):
    feed = make_feed("--encrypted", "--publisher", "quotes")
    server = feed.servers[0]
    old = {"username": "quotes", "password": (feed.folder / "quotes.credential").read_text().strip()}
    command(server, "backup", tmp_path / "backup")
    os.mkfifo(pipe := tmp_path / "seats")
    words = ["restore", tmp_path / "backup", "--seats", pipe, "--publishers", "quotes"]
    with subprocess.Popen([KESTREL, *words, "--config", server.config]), pipe.open("w") as slow_list:
        rotation = command(server, "publisher", "rotate", "quotes", check=False)
        slow_list.write("seat,channels,last_day\n1,*,\n")
    feed.wait_until_healthy()
    if rotation.returncode == 0 and wait_until(lambda: login_of(server, old), "a login's answer") == "OK":
        pytest.fail("the revoked credential is good again")


def login_of(server, login):
    try:
        return server.redis(**login).ping() and "OK"
    except redis.RedisError as error:
        return "invalid username-password" in str(error) and "refused"


@known_fault("an export is read with the options that the schema remembers of the provider's files")
def test_a_rebuild_from_an_export_keeps_every_value(make_feed, tmp_path):
    feed = make_feed("--no-value", "0")
    feed.redis().hset("K0001", "volume", 0)
    export = kestrel("read", "--all", "--csv", "--config", feed.terminal_config).stdout
    schema = json.loads(command(feed.servers[0], "schema").stdout)
    feed.kill()
    options = ["--root", feed.folder / "root.key", "--ignore-columns", "present"]
    volume = make_feed(*options, schema=schema, records=export).redis().hget("K0001", "volume")
    if volume is None:
        pytest.fail("the acknowledged value is gone")
    assert volume == "0"
