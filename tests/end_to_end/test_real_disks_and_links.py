"""A sick broadcaster is replaced, and a sound one stays through slow disks and bad weather."""

import contextlib
import functools
import os
import queue
import random
import re
import subprocess
import threading
import time

import pytest

from harness import kestrel, wait_until
from server_rig import Publisher, Uplink, etcd_leader, etcd_of, standbys, wait_for_successor


@pytest.fixture
def make_feed(quiet_disk, make_feed):
    """The only slow syncs are those that a test makes."""
    return functools.partial(make_feed, place=quiet_disk)


@contextlib.contextmanager
def slow_disk(server, delay_ms):
    """Holds each sync of the server's etcd member."""
    command = ["strace", "--follow-forks", f"--attach={etcd_of(server)}", "--output=/dev/null"]
    command += ["--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_exit={delay_ms}ms"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


@contextlib.contextmanager
def no_takeover(feed):
    def takeovers():
        return [server.status()["takeovers"] for server in feed.servers]

    before = takeovers()
    yield
    assert takeovers() == before


class Downlink(threading.Thread):
    """Wraps a socket. All monitors share its delay, its losses and its fades."""

    def __init__(self, output, delay_s, loss):
        super().__init__(daemon=True)
        self._socket = output
        self._delay_s, self._loss, self._random = delay_s, loss, random.Random(1)
        self._packets = queue.SimpleQueue()
        self._fade_ends = 0
        self.start()

    def fade(self, seconds):
        self._fade_ends = time.monotonic() + seconds
        time.sleep(seconds)

    def sendto(self, *packet):
        if time.monotonic() > self._fade_ends and self._random.random() >= self._loss:
            self._packets.put((time.monotonic() + self._delay_s, packet))

    def run(self):
        for due, packet in iter(self._packets.get, None):
            time.sleep(max(0, due - time.monotonic()))
            self._socket.sendto(*packet)

    def close(self):
        self._packets.put(None)
        self.join()
        self._socket.close()


class Satellite(Uplink):
    def __init__(self, feed):
        super().__init__(feed)
        self.downlink = self._output = Downlink(self._output, delay_s=0.27, loss=0.01)


@pytest.mark.parametrize(("delay_ms", "leads_etcd"), [(60, False), (120, False), (120, True), (160, True)])
def test_a_broadcaster_with_a_slow_disk_is_replaced(make_feed, delay_ms, leads_etcd):
    feed = make_feed(servers=3)
    leader = etcd_leader(feed)
    sick = leader if leads_etcd else next(server for server in feed.servers if server is not leader)
    kestrel("handover", sick.config, "--to", sick.name)
    publisher = Publisher(standbys(feed))
    publisher.advance()
    with slow_disk(sick, delay_ms):
        slowed_at = sick.status()["version"]
        successor = wait_for_successor(feed, sick)
        taken_at = re.findall(r"broadcasting from version (\d+)", successor.log.read_text())[-1]
        assert int(taken_at) < slowed_at + 100, "it limped on until chance replaced it"
        publisher.advance(30)
        assert etcd_leader(feed) is not sick and feed.broadcaster() is not sick
    publisher.check(successor)


def test_the_feed_stays_on_air_when_every_disk_is_slow(make_feed):
    feed = make_feed(servers=3)
    publisher = Publisher(feed.servers)
    with contextlib.ExitStack() as disks:
        for server in feed.servers:
            disks.enter_context(slow_disk(server, 120))
        publisher.advance()
    publisher.check(feed.servers[0])


@pytest.mark.parametrize(("records", "size"), [(150, 12_000), (250, 16_000)])
def test_large_records_cause_no_takeover(make_feed, records, size):
    schema = {"key": "id", "fields": [{"name": "id", "type": "text"}, {"name": "body", "type": "text"}]}
    feed = make_feed(servers=3, schema=schema, records=None, rate=40_000_000)
    broadcaster = feed.broadcaster()

    def wait_for_turns(count):
        wanted = broadcaster.status()["air"]["bytes_sent"]["pages"] + count * records * size // 2
        wait_until(lambda: broadcaster.status()["air"]["bytes_sent"]["pages"] > wanted, "the pages to air")

    with no_takeover(feed):
        for _ in range(2):
            batch = broadcaster.redis().pipeline()
            for number in range(records):
                batch.hset(f"R{number}", "body", os.urandom(size // 2).hex())
            batch.execute()
            wait_for_turns(4)


def test_distant_monitors_with_loss_and_short_fades_cause_no_takeover(make_feed):
    feed = make_feed(servers=3, start=False)
    with contextlib.closing(Satellite(feed)) as satellite:
        publisher = Publisher(feed.start().servers)
        publisher.advance(5)
        with no_takeover(feed):
            for seconds in (0.2, 0.5, 1.0):
                satellite.downlink.fade(seconds)
                publisher.advance(3)
        publisher.check(feed.servers[0])
