"""The feed on interfaces that come and go, on receive-only hosts, and through a modulator's small queue."""

import contextlib
import json
import re
import socket
import struct
import threading
import time
from pathlib import Path
from random import Random

import pytest

from harness import DEADLINE_S, KESTREL, SCHEMA, kestrel, wait_until
from rig.programs import run, running
from terminal_daemon import Daemon

SO_TIMESTAMPNS = 35


class Tuner:
    """The interface sat0, which hears what is sent from dish0."""

    def plug_in(self):
        run("ip", "link", "add", "sat0", "type", "veth", "peer", "name", "dish0")
        run("ip", "address", "add", "192.0.2.1/24", "dev", "sat0")
        for name in ("sat0", "dish0"):
            run("ip", "link", "set", name, "up")

    def unplug(self):
        run("ip", "link", "delete", "sat0")


@pytest.fixture
def tuner():
    device = Tuner()
    device.plug_in()
    yield device
    device.unplug()


def set_air(feed, *lines):
    """Replaces or adds settings in every server's [air] section."""
    for server in feed.servers:
        text = server.config.read_text()
        for line in lines:
            text = re.sub(rf"(?m)^{line.split()[0]} = .*\n", "", text).replace("[air]\n", f"[air]\n{line}\n")
        server.config.write_text(text)


@pytest.fixture
def listener():
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        air.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4_000_000)
        air.bind(("127.0.0.1", 0))
        air.settimeout(DEADLINE_S)
        yield air


def feed_with_a_copy_to(listener, make_feed, *lines, **options):
    feed = make_feed(start=False, **options)
    copy = f'["127.0.0.1:{listener.getsockname()[1]}"]'
    set_air(feed, f"destinations = {copy}", f"unwatched = {copy}", *lines)
    return feed.start()


def terminal_file(feed, folder, line):
    file = folder / "terminal.toml"
    file.write_text(feed.terminal_config.read_text().split("[[lines]]")[0] + "[[lines]]\n" + line)
    return file


def test_sender_monitor_relay_and_terminal_outlast_their_interface(tuner, make_feed, tmp_path):
    feed = make_feed("--interface", "sat0")
    group = re.search(r'address = "(.*)"', feed.terminal_config.read_text())[1]
    site = terminal_file(feed, tmp_path, 'address = "127.0.0.1:9301"\n')
    relay = [
        "--listen",
        group,
        "--listen-interface",
        "sat0",
        "--source",
        "192.0.2.1",
        "--to",
        "127.0.0.1:9301",
    ]
    with running(KESTREL, "relay", *relay), Daemon(feed, tmp_path / "daemon") as daemon:
        assert daemon.call("/v1/read?key=K0007")[0] == 200
        tuner.unplug()
        try:
            wait_until(
                lambda: "no interface 'sat0'" in str(daemon.call("/v1/status")), "the terminal's warning"
            )
            wait_until(
                lambda: "the monitor: waiting" in feed.servers[0].log.read_text(), "the server's warning"
            )
        finally:
            tuner.plug_in()
        feed.wait_until_healthy()
        feed.redis().hset("K0007", "name", "Replugged")
        wait_until(lambda: "Replugged" in str(daemon.call("/v1/read?key=K0007")), "the new value")
        assert "Replugged" in kestrel("read", "K0007", "--config", site).stdout


@contextlib.contextmanager
def downlink(listener, group):
    """Repeats the air into sat0, from an address to which this machine has no route."""
    stop = threading.Event()
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        out.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        out.bind(("198.51.100.7", 0))
        out.setsockopt(
            socket.SOL_IP, socket.IP_MULTICAST_IF, struct.pack("8xi", socket.if_nametoindex("dish0"))
        )

        def repeat():
            while not stop.is_set():
                out.sendto(listener.recv(65_536), group)

        thread = threading.Thread(target=repeat)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()


@pytest.mark.parametrize("mode", [1, 2])
def test_rp_filter_is_named_and_its_cure_works(tuner, listener, make_feed, tmp_path, mode):
    feed = feed_with_a_copy_to(listener, make_feed)
    line = 'address = "232.1.1.1:9302"\ninterface = "sat0"\nsources = ["198.51.100.7"]\n'
    read = ["read", "K0007", "--config", terminal_file(feed, tmp_path, line)]
    Path("/proc/sys/net/ipv4/conf/sat0/rp_filter").write_text(str(mode))
    with downlink(listener, ("232.1.1.1", 9302)):
        deaf = kestrel(*read, "--timeout", 4, check=False)
        assert deaf.returncode == 3 and f"rp_filter is {mode}" in deaf.stderr
        for setting, value in re.findall(r"(net\.ipv4\.\S+)=(\d)", deaf.stderr):
            Path("/proc/sys", *setting.split(".")).write_text(value)
        assert "Company 7" in kestrel(*read).stdout


def test_an_address_that_the_sender_has_too_is_named_and_its_cure_works(tuner, listener, make_feed, tmp_path):
    feed = feed_with_a_copy_to(listener, make_feed)
    line = 'address = "232.1.1.1:9302"\ninterface = "sat0"\nsources = ["198.51.100.7"]\n'
    read = ["read", "K0007", "--config", terminal_file(feed, tmp_path, line)]
    run("ip", "address", "add", "198.51.100.7/32", "dev", "lo")
    try:
        with downlink(listener, ("232.1.1.1", 9302)):
            deaf = kestrel(*read, "--timeout", 4, check=False)
            assert deaf.returncode == 3 and "sysctl -w net.ipv4.conf.sat0.accept_local=1" in deaf.stderr
            Path("/proc/sys/net/ipv4/conf/sat0/accept_local").write_text("1")
            assert "Company 7" in kestrel(*read).stdout
    finally:
        run("ip", "address", "delete", "198.51.100.7/32", "dev", "lo")


def warnings_of(daemon):
    return str(daemon.call("/v1/status")[1]["warnings"])


def test_rp_filter_is_named_once_it_drops_a_sender_that_it_let_through(tuner, listener, make_feed, tmp_path):
    feed = feed_with_a_copy_to(listener, make_feed)
    config = terminal_file(feed, tmp_path, 'address = "232.1.1.1:9302"\ninterface = "sat0"\n')
    Path("/proc/sys/net/ipv4/conf/sat0/rp_filter").write_text("1")
    run("ip", "route", "add", "198.51.100.7", "dev", "sat0")
    with Daemon(feed, tmp_path / "daemon", config) as daemon:
        with downlink(listener, ("232.1.1.1", 9302)):
            assert daemon.call("/v1/read?key=K0007")[0] == 200
        wait_until(lambda: "no_signal" in str(daemon.call("/v1/status")), "the fade")
        time.sleep(3)
        assert "rp_filter" not in warnings_of(daemon)
        run("ip", "route", "delete", "198.51.100.7", "dev", "sat0")
        wait_until(lambda: "rp_filter is 1" in warnings_of(daemon), "the filter's name")


def test_a_spare_line_is_joined_when_it_appears_and_named_when_it_dies(tuner, listener, make_feed, tmp_path):
    feed = feed_with_a_copy_to(listener, make_feed)
    config = tmp_path / "two.toml"
    spare = '\n[[lines]]\naddress = "232.1.1.1:9302"\ninterface = "sat0"\n'
    config.write_text(feed.terminal_config.read_text() + spare)
    tuner.unplug()
    with Daemon(feed, tmp_path / "daemon", config) as daemon:
        try:
            assert daemon.call("/v1/read?key=K0007")[0] == 200
            assert "line 2: there is no interface 'sat0'" in warnings_of(daemon)
            wait_until(lambda: "line 2 brings no air" in warnings_of(daemon), "the silence of line 2")
        finally:
            tuner.plug_in()
        with downlink(listener, ("232.1.1.1", 9302)):
            wait_until(lambda: "line 2" not in warnings_of(daemon), "the air on line 2")
        wait_until(lambda: "line 2 brings no air on 232.1.1.1:9302" in warnings_of(daemon), "its death")
        assert "line 1" not in warnings_of(daemon)


def test_a_list_of_sources_that_lacks_the_sender_is_named(tuner, listener, make_feed, tmp_path):
    feed = feed_with_a_copy_to(listener, make_feed)
    line = 'address = "232.1.1.1:9302"\ninterface = "sat0"\nsources = ["198.51.100.8"]\n'
    with downlink(listener, ("232.1.1.1", 9302)):
        deaf = kestrel(
            "read", "K0007", "--config", terminal_file(feed, tmp_path, line), "--timeout", 4, check=False
        )
    assert deaf.returncode == 3 and "`sources` let only 198.51.100.8 through" in deaf.stderr


def test_the_air_carries_its_dscp(listener, make_feed):
    listener.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
    feed_with_a_copy_to(listener, make_feed, "dscp = 46")
    assert listener.recvmsg(65_536, 64)[1] == [(socket.SOL_IP, socket.IP_TOS, bytes([46 << 2]))]


def test_a_full_link_fits_a_shaper_with_a_16_kb_queue(listener, make_feed):
    """The shaper is modelled on the kernel's stamps, so that a busy machine cannot make it late."""
    listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    records = "symbol,name\n" + "".join(f"K{n},{Random(n).randbytes(1000).hex()}\n" for n in range(10_000))
    overhead = "encapsulation_overhead = 0.1"
    feed_with_a_copy_to(listener, make_feed, overhead, records=records, rate=40_000_000)
    shaper_bytes_per_s = 41e6 / 8
    queued = deepest = last = 0
    for _ in range(15_000):
        packet, [(_, _, stamp)], _, _ = listener.recvmsg(65_536, 64)
        seconds, nanoseconds = struct.unpack("qq", stamp)
        now = seconds * 10**9 + nanoseconds
        queued = max(0, queued - (now - last) / 1e9 * shaper_bytes_per_s) + (len(packet) + 28) * 1.1
        deepest, last = max(deepest, queued), now
    assert deepest <= 16_000


def create_with(tmp_path, *changes):
    text = kestrel("create", "--print-config").stdout
    for old, new in changes:
        assert old in text
        text = text.replace(old, new)
    (tmp_path / "feed.toml").write_text(text)
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA))
    options = ["--config", tmp_path / "feed.toml", "--schema", tmp_path / "schema.json"]
    return kestrel("create", tmp_path / "feed", *options, check=False)


def test_the_senders_addresses_reach_the_terminal_file(tmp_path):
    assert create_with(tmp_path, ("# sources", "sources")).returncode == 0
    assert (
        'sources = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]' in (tmp_path / "feed/terminal.toml").read_text()
    )


def test_an_ipv6_group_is_refused_as_such(tmp_path):
    refusal = create_with(tmp_path, ('group = "', 'group = "[ff15::77]:7700" # '))
    assert refusal.returncode == 1 and "only IPv4 works" in refusal.stderr


def test_a_new_feed_is_refused_packets_that_its_rate_cannot_carry(tmp_path):
    refusal = create_with(tmp_path, ("= 40000000", "= 64000"), ("= 1500", "= 9000"))
    assert refusal.returncode == 1
    assert "air.max_packet_bytes" in refusal.stderr and "576 or less" in refusal.stderr


def test_a_feed_that_has_such_settings_runs_on_smaller_packets(listener, make_feed):
    records = "symbol,name\n" + "".join(f"K{n},{Random(n).randbytes(100).hex()}\n" for n in range(100))
    feed_with_a_copy_to(listener, make_feed, "max_packet_bytes = 9000", records=records, rate=64_000)
    assert max(len(listener.recv(65_536)) + 28 for _ in range(30)) <= 576
