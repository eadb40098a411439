"""A desk that is upgraded before its feed. try_changeover.py does the same with the real earlier release."""

import contextlib
import itertools
import os
import signal
import socket
from pathlib import Path

import pytest

from air_decoder import packets_of
from harness import ROOT, kestrel, wait_until
from lines import carrying_air, terminal_on
from rig import programs
from terminal_daemon import Daemon

LINE = ("127.0.0.7", 9400)
STAND_IN = Path(__file__).with_name("earlier_stand_in.py")


def with_checksum(rest):
    checksum = 0xFFFFFFFF
    for byte in rest:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return (checksum ^ 0xFFFFFFFF).to_bytes(4, "little") + rest


def forgeries(packet):
    """One that no signature covers, and one that claims to be enciphered."""
    return [
        with_checksum(packet[4:-1] + bytes([packet[-1] ^ 1])),
        with_checksum(packet[4:6] + bytes([packet[6] | 0x80]) + packet[7:]),
    ]


class Desk:
    def __init__(self, feed, place):
        self.feed, self.place, self.state = feed, place, place / "state"
        self.config = terminal_on([LINE], feed, place / "desk")
        self.config.write_text('keep = ["K"]\n' + self.config.read_text())
        self.daemon = Daemon(feed, self.state, self.config)
        (place / "earlier").symlink_to(STAND_IN)

    @contextlib.contextmanager
    def running(self):
        (self.place / "events").write_text("")
        with programs.running(programs.KESTREL, "terminal", *self.daemon.options) as self.daemon.process:
            yield
        assert self.daemon.process.returncode == 0
        assert not [process for process in self.started("") if Path(f"/proc/{process}").exists()]

    def events(self, kind):
        return [line for line in (self.place / "events").read_text().split("\n")[:-1] if kind in line]

    def started(self, command):
        return [int(line.split()[-1]) for line in self.events(f"{command} began")]

    def on_air(self):
        return carrying_air(self.feed, lambda packet, out: packet and out.sendto(packet, LINE))

    def send_until(self, packets, probe, what):
        endless = itertools.cycle(packets)
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            wait_until(lambda: [out.sendto(next(endless), LINE) for _ in range(25)] and probe(), what)

    def read(self):
        return kestrel("read", "K0001", "--config", self.config, "--state", self.state).stdout

    def switch(self):
        with self.on_air():
            wait_until(self.daemon.answers, "this release")
            assert "Company 1" in self.read()


@pytest.fixture
def desk(feed, tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_EARLIER", str(tmp_path / "earlier"))
    return Desk(feed, tmp_path)


def test_the_earlier_release_serves_until_the_air_is_signed_and_fresh(feed, desk):
    recorded = []
    with carrying_air(feed, lambda packet, out: packet and recorded.append(packet)):
        wait_until(lambda: len(recorded) > 800, "some seconds of air")
    strays = [forged for packet in recorded[:200] for forged in forgeries(packet)] + recorded
    for _ in range(2):
        with desk.running():
            wait_until(lambda: desk.started("terminal"), "the earlier release")
            assert desk.read() == "answered by the earlier release\n"
    with desk.running():
        desk.send_until(strays, lambda: len(desk.events("heard")) > 2 * len(strays), "every stray packet")
        (serving,) = desk.started("terminal")
        assert not desk.daemon.answers()
        os.kill(serving, signal.SIGKILL)
        wait_until(lambda: len(desk.started("terminal")) == 2, "its new start")
        os.kill(desk.started("terminal")[-1], signal.SIGSTOP)
        desk.switch()
    with desk.running():
        wait_until(desk.daemon.answers, "this release, with no signal")
        assert desk.started("") == []


def test_a_desk_goes_back_only_once_the_earlier_release_can_answer(desk):
    old_air = [packet for _, packet in packets_of(ROOT / "tests" / "releases" / "0.4.0" / "air")]
    with desk.running():
        desk.switch()
        desk.send_until(old_air, lambda: len(desk.events("read heard")) > 1000, "a trial of the old air")
        assert desk.daemon.answers()
        before = len(desk.started("terminal"))
        signed = [old_air[0], b"signed"]
        desk.send_until(signed, lambda: len(desk.started("terminal")) > before, "the earlier release")
        assert desk.read() == "answered by the earlier release\n"
        desk.switch()
