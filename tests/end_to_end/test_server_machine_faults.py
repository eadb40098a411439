"""A server's machine has a wrong clock, a full disk or the wrong interface."""

import json
import os
import time
from pathlib import Path

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import Publisher, edit_settings
from test_old_disks import recover_where_told


def with_wall_clock(offset_file):
    """Runs a program with its wall clock off by what the file says, and its other clocks true."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    settings = (f"FAKETIME_TIMESTAMP_FILE={offset_file}", "FAKETIME_CACHE_DURATION=1")
    return "env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", *settings


def test_one_clock_an_hour_ahead_does_not_move_feed_time(make_feed, tmp_path):
    def broadcast_from_the_wrong_one():
        wait_until(lambda: wrong.status()["wall_ahead_of_feed_s"] > 3500, "the skew to show")
        kestrel("handover", wrong.config, "--to", wrong.name)
        wait_until(lambda: wrong.status()["on_air"])
        answer = json.loads(kestrel("read", "K0001", "--json", "--config", feed.terminal_config).stdout)
        assert -60 < int(answer["time_ns"]) / 1e9 - time.time() < 0.1

    feed = make_feed(servers=3, start=False)
    wrong, offset = feed.servers[0], tmp_path / "offset"
    offset.write_text("+0\n")
    wrong.start(*with_wall_clock(offset))
    feed.start()
    kestrel("handover", wrong.config, "--to", wrong.name)
    publisher = Publisher([wrong])
    offset.write_text("+1h\n")
    broadcast_from_the_wrong_one()

    feed.kill()
    wrong.start(*with_wall_clock(offset))
    feed.start()
    broadcast_from_the_wrong_one()
    publisher.advance()
    publisher.check(wrong)


@pytest.mark.parametrize("cure", ["restore", "recover", "restart"])
def test_a_new_lineage_starts_feed_time_afresh(make_feed, tmp_path, cure):
    """Until a restore the last server keeps running, with the old lineage's time."""
    feed = make_feed(servers=1 if cure == "restart" else 3, start=False)
    first, offset = feed.servers[0], tmp_path / "offset"
    offset.write_text("+1h\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    # The feed is not healthy yet: a monitor drops packets whose kernel stamps belie its faked clock.
    wait_until(lambda: all(server.status().get("epoch") for server in feed.servers), "stamps an hour ahead")
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    for server in feed.servers[:2]:
        server.kill()
    if cure == "restore":
        offset.write_text("+0\n")  # A clock that disputes a new lineage's time would stop publishing.
        feed.restore(tmp_path / "backup")
    if cure == "recover":
        feed.kill()
        recover_where_told(feed, first)
    feed.start()
    if cure == "restore":
        kestrel("handover", first.config, "--to", feed.servers[-1].name)
    answer = json.loads(kestrel("read", "K0001", "--json", "--config", feed.terminal_config).stdout)
    assert -60 < int(answer["time_ns"]) / 1e9 - time.time() < 0.1


def test_a_server_that_keeps_its_wrong_clock_through_a_restore_stops_publishing_and_moves_no_stamp(
    make_feed, tmp_path
):
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    *restarted, wrong = feed.servers
    offset.write_text("+1h\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    wait_until(lambda: all(server.status().get("epoch") for server in feed.servers), "stamps an hour ahead")
    kestrel("backup", "--config", wrong.config, tmp_path / "backup")
    for server in restarted:
        server.kill()
    for server in restarted:
        server.start()
    wait_until(restarted[0].status, "the start")
    feed.restore(tmp_path / "backup")
    wait_until(lambda: f"the clock of {wrong.name} is" in str(restarted[0].status().get("problems")))
    wait_until(lambda: kestrel("handover", wrong.config, "--to", wrong.name, check=False).returncode == 0)
    with pytest.raises(redis.ResponseError, match="REFUSED"):
        restarted[0].redis().hset("K0001", "volume", 1)
    answer = json.loads(kestrel("read", "K0001", "--json", "--config", feed.terminal_config).stdout)
    assert -60 < int(answer["time_ns"]) / 1e9 - time.time() < 0.1


def test_a_nearly_full_disk_refuses_writes_until_space_is_freed(make_feed):
    def write(volume):
        try:
            return f"added {server.redis().hset('K0001', 'volume', volume)}"
        except redis.ResponseError as error:
            return str(error)

    feed = make_feed(start=False)
    (server,) = feed.servers
    on_small_disk = 'mv "$0" "$0.first"; mkdir "$0"; mount -t tmpfs -o size=500m none "$0"; '
    on_small_disk += 'cp -a "$0.first/." "$0"; exec "$@"'
    server.start("unshare", "--mount", "sh", "-ec", on_small_disk, server.data)
    feed.start()
    assert write(1) == "added 0"

    filler = Path(f"/proc/{server.process.pid}/root{server.data}/filler")
    with filler.open("w") as file:
        os.posix_fallocate(file.fileno(), 0, 200 << 20)
    wait_until(lambda: server.status()["refusing"])
    assert write(2).startswith("REFUSED the servers' disks are nearly full.")
    assert server.redis().hget("K0001", "volume") == "1"
    assert server.status()["on_air"]
    filler.unlink()
    wait_until(lambda: write(3) == "added 0")


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        (r"^interface = .*", 'interface = "eth9"', "lo (127.0.0.1)"),
        (r"^signing_key_file = .*", 'signing_key_file = "lost.key"', "lost.key"),
    ],
)
def test_settings_that_the_machine_cannot_meet_stop_it_at_once(make_feed, pattern, replacement, message):
    (server,) = make_feed(start=False).servers
    edit_settings(server, pattern, replacement)
    done = kestrel("serve", server.config, check=False)
    assert done.returncode == 1
    assert message in done.stderr
