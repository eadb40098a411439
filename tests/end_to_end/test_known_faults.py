"""Faults that are still open, as strict expected failures. Each has a file in journal/bugs."""

import os
import re
import signal
import subprocess
import time

import pytest

from harness import KESTREL, ROOT, wait_until
from server_rig import members, standbys


def known_fault(reason):
    """Only `pytest.fail` counts as the fault, so a test whose setting up breaks does not pass."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def launcher_of_the_service():
    unit = (ROOT / "packaging/systemd/kestrel-server.service").read_text()
    return re.search(r"(?m)^ExecStart=(.*)/usr/bin/kestrel serve ", unit)[1].split()


UNBLOCKED = known_fault("a program cannot block a signal while the system is still loading it")


@pytest.mark.parametrize("started", ["as the service", pytest.param("by hand", marks=UNBLOCKED)])
def test_a_server_survives_a_sighup_while_it_is_being_loaded(make_feed, tmp_path, started):
    config = make_feed(start=False).servers[0].config
    os.mkfifo(library := tmp_path / "library")

    def loader_waits():
        """The pipe opens for writing only once the loader has opened it as a library."""
        try:
            return os.open(library, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            return None

    command = ["env", "--default-signal=HUP", *(launcher_of_the_service() if started != "by hand" else [])]
    command += ["env", f"LD_PRELOAD={library}", KESTREL, "serve", "--config", config]
    with subprocess.Popen(command) as server:
        try:
            pipe = wait_until(loader_waits)
            server.send_signal(signal.SIGHUP)
        finally:
            server.kill()  # The first fatal signal is the one that is reported.
    os.close(pipe)
    if server.returncode == -signal.SIGHUP:
        pytest.fail("SIGHUP ended it")


@known_fault("a server that was taken off the voters cannot rejoin without a quorum")
def test_two_of_three_go_on_though_one_was_paused_when_the_third_died(make_feed):
    feed = make_feed(servers=3)
    paused, other = standbys(feed)

    def voters():
        return [each["name"] for each in members(other)["members"] if each["seat"] == "voter"]

    wait_until(lambda: len(voters()) == 3, "three voters")
    paused.signal(signal.SIGSTOP)
    wait_until(lambda: len(voters()) == 2, "the paused server to lose its vote")
    feed.broadcaster().kill()  # It may have changed during that wait.
    paused.signal(signal.SIGCONT)
    give_up = time.monotonic() + 25
    while not any(server.status().get("air", {}).get("sending") for server in feed.servers):
        if time.monotonic() > give_up:
            pytest.fail("no server is broadcasting")
        time.sleep(0.2)
