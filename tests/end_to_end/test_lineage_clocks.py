"""A start with a wrong clock, long mended, must not decide which lineage terminals follow."""

import shutil
import signal
import subprocess

import pytest

from harness import KESTREL, kestrel, wait_until
from one_price import bid_of, read_bid
from terminal_daemon import Daemon
from test_server_machine_faults import with_wall_clock


def copy_disks(feed, folder):
    for server in feed.servers:
        shutil.copytree(server.data, folder / server.name, ignore=shutil.ignore_patterns("*:0"))  # sockets


def put_disks_back(feed, folder):
    for server in feed.servers:
        shutil.rmtree(server.data)
        shutil.copytree(folder / server.name, server.data)


def run_once_with_first_clock_wrong(feed, offset, folder):
    (folder / "offset").write_text(offset + "\n")
    first, *others = feed.servers
    first.start(*with_wall_clock(folder / "offset"))
    for server in others:
        server.start()
    for server in feed.servers:
        wait_until(lambda each=server: each.status().get("role") in ("standby", "broadcaster"), "its log")
    version = wait_until(first.status)["version"]
    wait_until(lambda: first.status().get("version", 0) > version, "a stamp by these clocks")
    feed.kill()


@pytest.mark.parametrize(("servers", "offset"), [(1, "-60"), (3, "+30d")])
def test_terminals_follow_old_disks_after_a_start_with_one_wrong_clock(make_feed, tmp_path, servers, offset):
    # A slow clock needs a stamp to be behind. At a feed's first start, the first server is the seeder.
    feed, state = make_feed(servers=servers, start=servers == 1), tmp_path / "terminal"
    feed.kill()
    copy_disks(feed, tmp_path / "copies")
    run_once_with_first_clock_wrong(feed, offset, tmp_path)
    heard = int(read_bid(feed.start(), state)["lineage"])
    feed.kill()
    put_disks_back(feed, tmp_path / "copies")
    feed.start().redis().hset("K0001", "bid", "2.00")
    assert int(wait_until(feed.servers[0].status)["lineage"]) > heard
    assert bid_of(read_bid(feed, state)) == "2.00"


def test_terminals_follow_old_disks_of_a_site_whose_lineage_is_ahead_of_the_clock(make_feed, tmp_path):
    feed, state = make_feed(), tmp_path / "terminal"
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    feed.kill()
    kestrel("restore", "--config", server.config, tmp_path / "backup", "--above-lineage", 2**52)
    feed.start().kill()
    copy_disks(feed, tmp_path / "copies")
    for _ in range(4):
        read_bid(feed.start(), state)
        heard = int(wait_until(server.status)["lineage"])
        feed.kill()
    put_disks_back(feed, tmp_path / "copies")
    feed.start().redis().hset("K0001", "bid", "2.00")
    assert int(wait_until(server.status)["lineage"]) > heard
    assert bid_of(read_bid(feed, state)) == "2.00"


def test_a_fast_clock_does_not_make_an_abandoned_lone_server_the_later_site(make_feed, tmp_path):
    feed, state, backup = make_feed(), tmp_path / "terminal", tmp_path / "backup"
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, backup)
    for site in ("abandoned", "successor"):
        feed.kill()
        kestrel("restore", "--config", server.config, backup)
        read_bid(feed.start(), state)
        feed.kill()
        copy_disks(feed, tmp_path / site)

    put_disks_back(feed, tmp_path / "abandoned")
    run_once_with_first_clock_wrong(feed, "+3000d", tmp_path)
    feed.start()
    assert "feed time starts afresh" in server.log.read_text()
    with Daemon(feed, state) as daemon:

        def status():
            return daemon.call("/v1/status")[1]

        wait_until(lambda: status().get("cause") == "old_lineage" or status()["state"] == "live")
        assert status()["state"] == "stale"


def test_calls_and_stops_end_though_the_kernels_clock_is_far_behind_its_last_reading(make_feed, tmp_path):
    # Every wait for a time of day then lasts as if the clock had stepped back a day during it.
    feed = make_feed(servers=3, start=False)
    (tmp_path / "offset").write_text("+1d\n")
    for server in feed.servers:
        server.start(*with_wall_clock(tmp_path / "offset"))
    for server in feed.servers:
        wait_until(lambda each=server: each.status().get("role") in ("standby", "broadcaster"), "its log")
    *others, paused = feed.servers
    paused.process.send_signal(signal.SIGSTOP)
    command = [*with_wall_clock(tmp_path / "offset"), KESTREL, "members", "--config", paused.config]
    assert paused.name in subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    paused.kill()
    assert [server.stop() for server in others] == [0, 0]
