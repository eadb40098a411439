"""Connections that never log in cost a server a bounded number of descriptors, and none of its listeners."""

import contextlib
import re
import resource
import socket
from pathlib import Path

import pytest

from harness import DEADLINE_S, kestrel

PORTS = {"publishers": 0, "status": 1, "peers": 2, "supervisor": 4}


@contextlib.contextmanager
def crowd(server, port, count, greeting=b""):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as links:
        for _ in range(count):
            link = socket.create_connection((server.host, server.port + PORTS[port]), DEADLINE_S)
            links.enter_context(link).sendall(greeting)
        yield


@pytest.mark.parametrize("greeting", [b"", b"\x16\x03"], ids=["silent", "half a handshake"])
def test_a_backup_is_made_while_every_port_is_crowded(make_feed, tmp_path, greeting):
    feed = make_feed(start=False)
    (server,) = feed.servers
    server.start("prlimit", "--nofile=1024")
    feed.wait_until_healthy()
    with contextlib.ExitStack() as crowds:
        for port in PORTS:
            crowds.enter_context(crowd(server, port, 1100, greeting))
        kestrel("backup", "--config", server.config, tmp_path / "backup")
        kestrel("members", server.config)
    assert "Too many open files" not in server.log.read_text()


def test_crowds_never_take_a_server_past_1024_descriptors(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    with contextlib.ExitStack() as crowds:
        for port in PORTS:
            crowds.enter_context(crowd(server, port, 1100, b"\x16\x03"))
        kestrel("backup", "--config", server.config, tmp_path / "backup")
    # The kernel doubles its table of descriptors when that is full, and never shrinks it.
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    assert int(re.search(r"FDSize:\s+(\d+)", status)[1]) <= 1024
