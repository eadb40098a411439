"""Faults that are still open, as strict expected failures. Each has a file in journal/bugs."""

import os
import signal
import socket
import subprocess

import pytest

from harness import DEADLINE_S, KESTREL, wait_until


def known_fault(reason):
    """Only `pytest.fail` counts as the fault, so a test whose setting up breaks does not pass."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known_fault("a server cannot tell that a publisher has given up on a connection that it keeps open")
def test_a_write_that_the_network_held_up_on_an_open_connection_does_not_undo_a_later_one(make_feed):
    server = make_feed().servers[0]
    with socket.create_connection((server.host, server.port), DEADLINE_S) as abandoned:
        server.redis().hset("K0001", "bid", "3.00")
        abandoned.sendall(b"HSET K0001 bid 2.00\r\n")  # It was sent first, and arrives only now.
        abandoned.recv(100)
    if (bid := server.redis().hget("K0001", "bid")) != "3.00":
        pytest.fail(f"the bid went back to {bid}")


@known_fault("a plain write that is sent again is byte for byte a new one")
def test_a_plain_write_that_is_sent_again_applies_once(make_feed):
    server = make_feed().servers[0]
    server.redis().hset("K0001", "bid", "2.00")  # Its reply is lost.
    server.redis().hset("K0001", "bid", "3.00")
    server.redis().hset("K0001", "bid", "2.00")  # The first client's library connects and sends it again.
    if server.redis().hget("K0001", "bid") != "3.00":
        pytest.fail("it applied again, after another client's write")


@known_fault("a program cannot block a signal while the system is still loading it")
def test_a_server_survives_a_sighup_while_it_is_being_loaded(make_feed, tmp_path):
    config = make_feed(start=False).servers[0].config
    os.mkfifo(library := tmp_path / "library")

    def loader_waits():
        """The pipe opens for writing only once the loader has opened it as a library."""
        try:
            return os.open(library, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            return None

    command = ["env", "--default-signal=HUP", f"LD_PRELOAD={library}", KESTREL, "serve", "--config", config]
    with subprocess.Popen(command) as server:
        try:
            pipe = wait_until(loader_waits)
            server.send_signal(signal.SIGHUP)
        finally:
            server.kill()  # The first fatal signal is the one that is reported.
    os.close(pipe)
    if server.returncode == -signal.SIGHUP:
        pytest.fail("SIGHUP ended it")
