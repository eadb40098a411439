"""What a server owes as it stops, and what must not keep it from starting again."""

import contextlib
import socket
import time

import pytest

from harness import DEADLINE_S, kestrel, wait_until
from publisher_rig import credential, publisher
from server_rig import Uplink, standbys
from test_server_machine_faults import with_wall_clock


def test_sigterm_waits_for_a_committed_write_that_is_slow_to_air(make_feed):
    feed = make_feed(servers=3, start=False)
    with contextlib.closing(Uplink(feed)) as uplink:
        origin = standbys(feed.start())[0]
        with socket.create_connection((origin.host, origin.port), DEADLINE_S) as link:
            uplink.cut = {server.name for server in feed.servers}
            link.sendall(b"HSET NEW volume 1\r\n")
            wait_until(lambda: origin.status()["records"] == 1001, "the write to commit")
            origin.process.terminate()
            time.sleep(3.5)
            uplink.cut = set()
            assert link.makefile().readline() == ":1\n"
        assert origin.process.wait(DEADLINE_S) == 0


def test_a_start_with_a_clock_centuries_ahead_leaves_a_log_that_opens(make_feed, tmp_path):
    feed, offset = make_feed(), tmp_path / "offset"
    (server,) = feed.servers
    server.redis().hset("K0001", "volume", 7)
    assert server.stop() == 0
    offset.write_text("+170y\n")
    server.start(*with_wall_clock(offset))
    first = wait_until(lambda: server.status().get("role") == "broadcaster" and server.status()["version"])
    wait_until(lambda: server.status()["version"] > first, "a version from the far future")
    server.kill()
    assert feed.start().redis().hget("K0001", "volume") == "7"


@pytest.mark.parametrize("all_restart", [False, True])
def test_a_restarted_server_gives_a_quiet_publisher_no_new_deadline(make_feed, all_restart):
    feed, deadline_s = make_feed("--publisher", "desk", servers=3), 12
    publisher(feed, "set", "desk", "--silence-deadline-ms", deadline_s * 1000)
    server = feed.broadcaster()
    server.redis(username="desk", password=credential(feed, "desk")).hset("K0001", "volume", 1)
    written = time.monotonic()
    time.sleep(deadline_s / 2)
    assert server.stop() == 0
    if all_restart:
        feed.kill()
    feed.start()
    wait_until(lambda: kestrel("handover", server.config, "--to", server.name, check=False).returncode == 0)

    time.sleep(max(0, written + deadline_s - time.monotonic()))
    overdue = max(each.status()["version"] for each in feed.servers)
    later = wait_until(lambda: (status := server.status())["version"] > overdue + 2 and status)
    assert later["silent_publishers"] == ["desk"]


def test_a_backup_turns_at_once_from_a_server_that_cannot_write_a_checkpoint(make_feed, tmp_path):
    feed = make_feed(servers=3)
    folder = feed.servers[0].data / "checkpoints"
    folder.rename(tmp_path / "checkpoints")
    folder.touch()
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    assert "cannot write a checkpoint" in feed.servers[0].log.read_text()
