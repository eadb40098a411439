"""What a backup gives away, and what a restore or a rebuild forgets."""

import contextlib
import tomllib

import pytest
import redis

from air_decoder import hashed
from harness import kestrel, wait_until
from terminal_daemon import Daemon
from test_known_faults import known_fault
from test_new_histories import PLAIN, lists_members, lose, start
from test_revocations import assert_refused
from test_seats import await_reading, install, reading, seats, write_list
from test_server_changes import add, change, place


def back_up(feed, file):
    kestrel("backup", "--config", feed.servers[0].config, file)
    return file


@known_fault("only the lost disks knew of that revocation")
def test_a_certificate_that_was_revoked_after_the_backup_stays_revoked(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    backup = back_up(feed, tmp_path / "backup")
    former = place(feed, "add", "s4", "127.0.4.1")
    change(feed, "remove", "s4")
    wait_until(lambda: not any(lists_members(server, former) for server in feed.servers), "the revocation")
    assert_refused(former, *feed.servers)
    lose(*feed.servers)
    feed.restore(backup)
    if lists_members(feed.start().servers[0], former):
        pytest.fail("it lists the members")


@known_fault("only the lost disk knew of that channel")
def test_a_seat_gets_no_key_that_a_split_after_the_backup_took_from_it(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    backup = back_up(feed, tmp_path / "backup")
    kestrel("add-channel", "options", "K02", "--config", feed.servers[0].config)
    seats(feed, "apply", current := write_list(tmp_path, {1: "rest"}))
    file = install(feed, tmp_path, 1)
    with Daemon(feed, tmp_path / "before", file) as daemon:
        await_reading(daemon, [100, "not_entitled", 30000])
    lose(*feed.servers)
    feed.restore(backup, "--seats", current)
    with Daemon(feed.start(), tmp_path / "after", file) as daemon:
        volumes = wait_until(lambda: isinstance(read := reading(daemon), list) and read, "an answer")
    if volumes[1] == 20000:
        pytest.fail("it reads the option")


@known_fault("the restored servers go by their own list until the operator restores again")
def test_a_feed_takes_no_write_once_a_server_that_its_restore_overlooked_answers(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, backup = feed.servers[0], back_up(feed, tmp_path / "backup")
    add(feed, "s4", "127.0.4.1")
    lose(*feed.servers)
    start(*feed.servers[:3])
    kestrel("restore", "--config", first.config, backup, *PLAIN)
    wait_until(feed.healthy, "the restored feed")
    start(feed.servers[3])
    wait_until(lambda: "later list" in str(first.status().get("problems")), "the problem")
    for _ in range(10):
        with contextlib.suppress(redis.ResponseError):
            first.redis().hset("K0001", "volume", 1)
            pytest.fail("it takes a write")


@known_fault("a rebuild writes each bundle's heading afresh")
def test_a_rebuild_keeps_the_witnesses_of_the_bundles_beside_its_root_key(make_feed):
    first = make_feed(start=False)
    with first.servers[0].config.open("a") as settings:
        settings.write('\n[[witnesses]]\nname = "east"\naddress = "127.0.0.1:7843"\n')
    (rebuilt,) = make_feed("--root", first.folder / "root.key", start=False).servers
    if "witnesses" not in tomllib.loads(rebuilt.config.read_text()):
        pytest.fail("it has none")


@known_fault("the servers need that secret, and a backup is not encrypted")
def test_a_backup_does_not_hold_the_secret_of_every_seat(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    root = tomllib.loads((feed.folder / "root.key").read_text())
    master = hashed(bytes.fromhex(root["root_seed"]), "seats", int(root["feed_id"], 16))
    if master in back_up(feed, tmp_path / "backup").read_bytes():
        pytest.fail("it holds the master")
