"""Faults of the servers. Each has a file in journal/bugs."""

import contextlib
import datetime
import os
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from air_decoder import Seat, packets_of
from harness import kestrel, wait_until
from server_rig import answered, etcd_leader, etcd_of, standbys
from terminal_daemon import Daemon
from test_evidence import refuses
from test_full_disks import move_data, small_disk  # noqa: F401
from test_seats import install, seats
from test_server_machine_faults import with_wall_clock
from test_sites import make_sites  # noqa: F401


def restart_with_clocks(feed, folder, shift=None):
    """Restarts every server with its wall clock off by `shift`, or with the true clock."""
    for server in feed.servers:
        if server.running():
            server.stop()
    (folder / "offset").write_text(f"{shift}\n")
    for server in feed.servers:
        server.start(*(with_wall_clock(folder / "offset") if shift else ()))
    first = feed.broadcaster().status()["version"]
    wait_until(lambda: feed.broadcaster().status()["version"] > first, "a version under these clocks")


def acknowledges(client, key, volume):
    try:
        return client.hset(key, "volume", volume) == 0
    except redis.RedisError:
        return False


def write(server, key, volume):
    wait_until(lambda: acknowledges(server.redis(), key, volume), f"a write to {server.name}")


def lose_log_to_full_disk(server, folder):
    subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=1M"], capture_output=True, check=False)
    os.kill(etcd_of(server), signal.SIGKILL)
    wait_until(lambda: "free some space" in str(server.status()), "the full disk to be named")


def sell(feed, folder, numbers, days):
    last_day = datetime.date.today() + datetime.timedelta(days=days)
    (folder / "seats.csv").write_text(
        "seat,channels,last_day\n" + "".join(f"{n},*,{last_day}\n" for n in numbers)
    )
    seats(feed, "apply", folder / "seats.csv")


def test_a_write_that_waited_out_a_pause_is_refused_after_the_clocks_were_ahead(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    restart_with_clocks(feed, tmp_path, "+1h")
    restart_with_clocks(feed, tmp_path)
    for server in feed.servers:
        write(server, "K0001", 0)
    paused, other = standbys(feed)
    connection = paused.redis().connection_pool.get_connection("HSET")
    paused.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: not paused.status(), "the pause")
    connection.send_packed_command([b"HGET K0002 volume\r\nHSET K0001 volume 1\r\n"])
    for _ in range(50):
        write(other, "K0001", 2)
        time.sleep(0.1)
    paused.process.send_signal(signal.SIGCONT)
    for _ in range(2):
        with contextlib.suppress(redis.RedisError):
            connection.read_response()
    if int(answered(lambda: other.redis().hget("K0001", "volume"))) != 2:
        pytest.fail("a write from 5 s earlier undid an acknowledged one")


@pytest.mark.parametrize("count, rate", [(100_000, 1_000_000), (5000, 8_000_000)])
def test_paying_seats_read_a_write_after_the_clock_was_past_their_last_day(make_feed, tmp_path, count, rate):
    feed = make_feed("--encrypted", rate=rate)
    sell(feed, tmp_path, range(1, 2 * count, 2), days=10)
    # These are half a turn apart, so at most one is lucky.
    files = [install(feed, tmp_path, seat) for seat in (count // 2 + 1, count * 3 // 2 + 1)]
    with Daemon(feed, tmp_path / "one", files[0]) as one, Daemon(feed, tmp_path / "two", files[1]) as two:

        def all_say(name, value):
            return all(daemon.call("/v1/status")[1].get(name) == value for daemon in (one, two))

        wait_until(lambda: all_say("state", "live"), "the first answers")
        restart_with_clocks(feed, tmp_path, "+30d")
        time.sleep(5)
        wait_until(lambda: all_say("state", "stale"), "the wrong clock to show")
        restart_with_clocks(feed, tmp_path)
        apply = "apply", tmp_path / "seats.csv", "--no-wait"
        wait_until(lambda: "--confirm-returns" in seats(feed, *apply, check=False).stderr, "the question")
        assert "entitled" not in seats(feed, "list").stdout
        seats(feed, *apply, "--confirm-returns", count)
        if count > 5000:  # Their turn takes longer than a test may.
            assert refuses(feed, "keys have yet to air")
            return
        write(feed.servers[0], "K0001", 7)
        for daemon in (one, two):
            status, reply = daemon.call("/v1/read?timeout_ms=20000", {"keys": ["K0001"]})
            if reply.get("cause") == "not_entitled":
                pytest.fail(f"20 s after a write was acknowledged, {reply['reason']}")
            assert status == 200, reply


def test_a_seat_past_its_last_day_gets_no_key_from_a_slow_clock(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    sell(feed, tmp_path, [2], days=-3)
    config = install(feed, tmp_path, 2)
    feed_id = int(tomllib.loads(feed.terminal_config.read_text())["feed_id"], 16)

    def opens_the_air(name):
        kestrel("inspect", "--config", config, "--seconds", 6, "--record", tmp_path / name, check=False)
        return bool(Seat(tmp_path / "2/seat.key").open(packets_of(tmp_path / name), feed_id))

    assert not opens_the_air("before")
    restart_with_clocks(feed, tmp_path, "-10d")
    if opens_the_air("after"):
        pytest.fail("a seat that ended days ago deciphers the air")


def test_a_distant_server_takes_a_write_of_a_key_that_others_write(make_sites):  # noqa: F811
    feed = make_sites("2,1", "240").feed
    home = feed.broadcaster()
    near, far = home.redis(), feed.servers[0 if home is feed.servers[2] else 2].redis()
    wait_until(lambda: acknowledges(far, "K0002", 1), "a write of another key")
    with ThreadPoolExecutor(1) as pool:
        tries = pool.submit(lambda: [acknowledges(far, "K0001", 1) for _ in range(6)])
        while not tries.done():
            acknowledges(near, "K0001", 2)
    if sum(tries.result()) < 3:
        pytest.fail(f"the distant server acknowledged {sum(tries.result())} of 6 writes")


def test_three_distant_sites_go_on_without_the_one_that_leads_the_log(make_sites):  # noqa: F811
    sites = make_sites("1,1,1", "240,240,240")
    lost = etcd_leader(sites.feed)
    sites.cut_off(lost)
    lost.kill()
    left = [server for server in sites.servers if server is not lost]
    deadline = time.monotonic() + 45
    while not any(acknowledges(server.redis(), "K0001", 1) for server in left):
        if time.monotonic() > deadline:
            pytest.fail("the other two sites acknowledged nothing in 45 s")
        time.sleep(0.2)


def test_a_full_disk_does_not_keep_a_returned_site_off(make_feed, small_disk):  # noqa: F811
    _, outside, enter = small_disk
    feed = make_feed("--sites", "A,A,A,A,B", servers=5, start=False)
    near, _, _, full, far = feed.servers
    move_data(full, small_disk)
    full.start(*enter)
    feed.start()
    far.stop()
    wait_until(lambda: full.status().get("only_site_left"), "the site to count as off")
    for volume in range(20):
        write(full, "K0001", volume)
        time.sleep(0.1)
    lose_log_to_full_disk(full, outside)
    far.start()
    write(far, "K0001", 1)
    wait_until(lambda: near.status().get("only_site_left") is False, "the site's return")
    time.sleep(2)
    far.kill()
    if any(acknowledges(near.redis(), "K0001", 2) for _ in range(5)):
        pytest.fail("one site acknowledged a write after the other had crashed")


def test_a_full_disk_does_not_overrule_a_witness_that_reads(make_feed, small_disk, tmp_path):  # noqa: F811
    _, outside, enter = small_disk
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    near, _, full = feed.servers
    move_data(full, small_disk)
    offset.write_text("+15\n")
    with Daemon(feed, tmp_path / "witness") as witness:
        section = f'\n[[witnesses]]\nname = "desk"\naddress = "127.0.0.1:{witness.port}"\n'
        for server in feed.servers:
            server.config.write_text(server.config.read_text() + section)
            server.start(*(enter if server is full else ()), *with_wall_clock(offset))
        wait_until(lambda: full.status().get("version", 0) > 50, "versions under the fast clocks")
        lose_log_to_full_disk(full, outside)
        offset.write_text("+0\n")

        def time_is_right():
            status = witness.call("/v1/status")[1]
            has_caught_up = status["state"] == "live" and int(status["time_ns"]) < time.time_ns()
            return has_caught_up and "in doubt" not in str(near.status()["problems"])

        wait_until(time_is_right, "the feed clock to go back")
        for _ in range(20):
            if acknowledges(near.redis(), "K0001", 1):
                return
            time.sleep(0.2)
        assert "a witness ignores the air" in str(near.status()["problems"])
        pytest.fail("publishing is refused for a witness that reads")
