"""An encrypted feed acknowledges no write that its paying seats lack the keys for."""

import shutil
import time

from harness import Feed, kestrel, wait_until
from terminal_daemon import Daemon
from test_evidence import arrives, dropping, refuses, write
from test_seats import install, seats, write_list

TWO_CHANNELS = "--encrypted", "--channel", "options=K02"
TO_KEYS_GROUP = "ip daddr 239.255.93.1"


def test_channels_whose_keys_are_not_heard_are_refused(make_feed, tmp_path):
    feed = make_feed(*TWO_CHANNELS)
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    with Daemon(feed, tmp_path / "state1", install(feed, tmp_path, 1)) as paying:
        assert arrives(feed, paying)
        with dropping(TO_KEYS_GROUP):
            wait_until(lambda: "without its keys" in feed.servers[0].log.read_text(), "the warning")
            assert refuses(feed, "no monitor hears the air")
        assert arrives(feed, paying)


def test_a_key_is_not_used_until_all_of_it_has_been_heard(make_feed, tmp_path):
    feed = make_feed(*TWO_CHANNELS, servers=3)
    seats(feed, "apply", write_list(tmp_path, dict.fromkeys(range(1, 400), "*")))
    fewer = write_list(tmp_path, dict.fromkeys(range(1, 400, 2), "*"))
    with Daemon(feed, tmp_path / "state1", install(feed, tmp_path, 201)) as paying:
        assert arrives(feed, paying)
        with dropping(f"{TO_KEYS_GROUP} meta length > 1000"):
            seats(feed, "apply", fewer, "--confirm-cut-offs", 199, "--no-wait")
            past_the_notice = time.monotonic() + 25
            while time.monotonic() < past_the_notice:
                assert arrives(feed, paying)
        seats(feed, "apply", fewer)
        assert arrives(feed, paying)


def test_servers_of_one_channel_give_way_to_a_successor_of_two(make_feed, tmp_path):
    old = make_feed("--encrypted", start=False)
    shutil.copytree(old.folder, tmp_path / "moved", ignore=shutil.ignore_patterns("data"))
    moved = tmp_path / "moved/s1/server.toml"
    moved.write_text(moved.read_text().replace("port = 1", "port = 2"))
    kestrel("backup", "--config", old.start().servers[0].config, tmp_path / "backup")
    old.kill()
    new = Feed(tmp_path / "moved")
    try:
        new.restore(tmp_path / "backup", "--seats", write_list(tmp_path, {1: "*"}))
        kestrel("add-channel", "options", "K02", "--config", new.start().servers[0].config)
        old.servers[0].start()
        wait_until(lambda: "lineage" in (old.servers[0].status() or {}).get("refusing", ""), "a refusal")
        assert write(old) is None
    finally:
        new.kill()


def test_a_restore_refuses_writes_until_every_seat_has_had_its_turn(make_feed, tmp_path):
    """`RestoredSeats` bounds the wait for 20,000 seats, in simulated time."""
    feed = make_feed("--encrypted")
    listed = write_list(tmp_path, dict.fromkeys(range(1, 12_000, 2), "*"))
    seats(feed, "apply", listed)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    with Daemon(feed, tmp_path / "state1", install(feed, tmp_path, 8001)) as paying:
        assert arrives(feed, paying)
        kestrel("restore", "--config", feed.servers[0].config, tmp_path / "backup", "--seats", listed)
        assert refuses(feed, "new keys have yet to air")
        assert arrives(feed, paying)


def test_so_does_a_start_with_new_secrets_until_any_keys_are_heard(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    listed = write_list(tmp_path, {1: "*"})
    seats(feed, "apply", listed)
    feed.kill()
    rebuilt = make_feed(*TWO_CHANNELS[1:], "--root", feed.folder / "root.key", "--seats", listed, start=False)
    with dropping(TO_KEYS_GROUP):
        rebuilt.servers[0].start()
        within_patience = time.monotonic() + 8
        while time.monotonic() < within_patience:
            assert write(rebuilt) is None
    wait_until(lambda: write(rebuilt))


def test_a_rebuild_refuses_writes_until_its_seats_have_keys(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    feed.kill()
    listed = write_list(tmp_path, dict.fromkeys(range(1, 200_000, 2), "*"))
    rebuilt = make_feed("--root", feed.folder / "root.key", "--seats", listed, start=False)
    rebuilt.servers[0].start()
    assert refuses(rebuilt, "new keys have yet to air")
