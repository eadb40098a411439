"""Records may go back in a new history, but who may sign, publish and read never does."""

import json
import re
import shutil

import pytest

from harness import SCHEMA, kestrel, wait_until
from server_rig import answered
from terminal_daemon import Daemon
from test_seats import await_reading, install, seats, write_list
from test_server_changes import add, await_end, change, listed


def lose(*servers):
    for server in servers:
        server.kill()
    for server in servers:
        shutil.rmtree(server.data)


def start(*servers):
    for server in servers:
        server.start()
    wait_until(lambda: all(server.status() for server in servers), "their start")


def assert_encrypted(feed, folder):
    with Daemon(feed, folder / "unseated") as daemon:
        await_reading(daemon, "not_entitled")


def command_on_the_last(verb, feed, backup):
    """Loses the first two servers, and gives the command with which the stopped third goes on."""
    *lost, left = feed.servers
    lose(*lost)
    command = verb, "--config", left.config
    if verb == "survive":
        start(left)
        return *command, "--confirm-off", "s1,s2"
    feed.start_around(left)
    if verb == "restore":
        return *command, backup
    return *command, *re.search(r"--accept-loss-after \d+", kestrel(*command, check=False).stdout)[0].split()


@pytest.mark.parametrize("encrypted", [False, True])
@pytest.mark.parametrize("verb", ["restore", "recover", "survive"])
def test_a_state_that_missed_a_change_of_seats_gives_nobody_the_air(make_feed, tmp_path, verb, encrypted):
    feed = make_feed("--sites", "A,A,B", *["--encrypted"] * encrypted, servers=3)
    feed.wait_until_healthy()
    if encrypted:
        seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.servers[2].stop()
    (tmp_path / "offline").mkdir()
    root = shutil.move(feed.folder / "root.key", tmp_path / "offline")
    seats(feed, "prepare", "--root", root)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    files = {seat: install(feed, tmp_path, seat) for seat in (1, 2)}
    seats(feed, "apply", current := write_list(tmp_path, {1: "*"}), "--no-wait")
    seats(feed, "encrypt", "--no-wait")

    command = command_on_the_last(verb, feed, tmp_path / "backup")
    assert "--key-serial" in kestrel(*command, "--seats", current, check=False).stderr
    for options in (["--root", root], ["--key-serial", 1]):
        assert "--seats" in kestrel(*command, *options, check=False).stderr
    kestrel(*command, "--root", root, "--seats", current)
    assert_encrypted(feed, tmp_path)
    for seat, expected in {1: [100, 20000, 30000], 2: "not_entitled"}.items():
        with Daemon(feed, tmp_path / f"state{seat}", files[seat]) as daemon:
            await_reading(daemon, expected)


def test_a_restore_without_a_quorum_learns_what_another_server_remembers(make_feed, tmp_path):
    feed = make_feed("--publisher", "gone", servers=3)
    at = "--config", feed.servers[0].config
    kestrel("backup", *at, tmp_path / "backup")
    kestrel("publisher", "remove", "gone", *at)
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    seats(feed, "apply", current := write_list(tmp_path, {1: "*"}))
    seats(feed, "encrypt", "--no-wait")
    version = feed.broadcaster().status()["version"]
    wait_until(lambda: feed.servers[2].status()["version"] > version, "the third server")
    feed.kill()
    lose(*feed.servers[:2])
    start(*feed.servers)

    restore = "restore", *at, tmp_path / "backup", "--key-serial", 1, "--publishers", "gone"
    assert "cannot be undone" in kestrel(*restore, "--clear-air", check=False).stderr
    assert "need new ones: gone" in kestrel(*restore, "--seats", current).stdout
    assert_encrypted(feed, tmp_path)


def test_a_rebuild_with_an_offline_root_key_is_clear_only_on_the_operators_word(make_feed, tmp_path):
    feed = make_feed(start=False)
    (tmp_path / "offline").mkdir()
    root = shutil.copy(feed.folder / "root.key", tmp_path / "offline")
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA))
    rebuild = "create", tmp_path / "rebuilt", "--root", root, "--schema", tmp_path / "schema.json"
    assert "--encrypted" in kestrel(*rebuild, check=False).stderr
    kestrel(*rebuild, "--clear-air")


def test_a_used_seat_number_is_refused(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    at = "--config", feed.servers[0].config
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*", 3: ""}))
    kestrel("backup", *at, tmp_path / "backup")
    seats(feed, "apply", write_list(tmp_path, {1: "*"}), "--no-wait")
    again = write_list(tmp_path, {1: "*", 2: "*", 3: "*"})
    for command in (["seats", "apply", again], ["restore", tmp_path / "backup", "--seats", again]):
        assert "would work again: 2." in kestrel(*command, *at, check=False).stderr
    assert "2 gain channels" in seats(feed, "apply", again, "--confirm-returns", 1, "--no-wait").stdout


def test_a_confirmed_restore_is_on_the_disk_of_a_minority(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    lose(*feed.servers)
    start(first)
    kestrel("restore", "--config", first.config, tmp_path / "backup", "--confirm-off", "s2,s3")
    first.kill()
    assert feed.start().redis().hget("K0001", "volume") == "100"


def test_a_refused_reunion_leaves_the_feed_running(make_feed, tmp_path):
    feed = make_feed("--sites", "A,A,B", servers=3)
    feed.wait_until_healthy()
    *lost, left = feed.servers
    left.stop()
    kestrel(*command_on_the_last("survive", feed, None))
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "signing.key")
    start(*lost)
    assert "has retired" in kestrel("reunite", left.config, check=False).stderr
    assert answered(lambda: left.redis().hset("NEW", "volume", 1)) == 1


def test_a_rehearsal_names_no_publisher_of_the_real_feed(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes")
    kestrel("publisher", "remove", "quotes", "--config", feed.servers[0].config)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    rehearsal = make_feed()
    rehearsal.restore(tmp_path / "backup", "--rehearsal")
    rehearsal.wait_until_healthy()
    assert not rehearsal.servers[0].status()["silent_publishers"]


def test_a_backup_knows_of_an_added_server(make_feed, tmp_path):
    feed = make_feed(servers=3)
    add(feed, "s4", "127.0.4.1")
    at = "--config", feed.servers[0].config
    kestrel("backup", *at, tmp_path / "backup")
    lose(*feed.servers)
    start(*feed.servers[:3])
    assert "no answer from s4" in kestrel("restore", *at, tmp_path / "backup", check=False).stderr
    kestrel("restore", *at, tmp_path / "backup", "--confirm-off", "s4")
    assert "s4" in listed(feed.servers[1])
    feed.start().wait_until_healthy()


def test_a_reunion_keeps_a_site_that_the_emptied_servers_settings_lack(make_feed):
    feed = make_feed("--sites", "A,A,A", servers=3)
    add(feed, "s4", "127.0.4.1", "--site", "B")
    feed.wait_until_healthy()
    *lost, left = feed.servers
    lose(*lost)
    kestrel("survive", left.config, "--confirm-off", "s1,s2,s3", "--key-serial", 1, "--clear-air")
    start(*lost)
    kestrel("reunite", left.config)
    feed.wait_until_healthy()
    assert "s4" in listed(lost[0])


def test_a_removed_servers_bundle_runs_no_command(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    add(feed, "s4", "127.0.4.1", "--authority", feed.folder)
    removed = feed.servers[3]
    kestrel("backup", "--config", removed.config, tmp_path / "backup")
    change(feed, "remove", "s4")
    await_end(feed, removed)
    feed.wait_until_healthy()
    restore = "restore", tmp_path / "backup", "--key-serial", 1, "--clear-air"
    for command in (["backup", tmp_path / "later"], restore):
        assert "no longer" in kestrel(*command, "--config", removed.config, check=False).stderr
