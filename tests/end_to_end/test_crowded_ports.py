"""Connections that never log in cost a server a bounded number of descriptors, and none of its listeners."""

import contextlib
import re
import resource
import socket
from pathlib import Path

import pytest

from harness import DEADLINE_S, kestrel, wait_until
from server_rig import etcd_of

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


def test_a_crowd_on_the_logs_port_is_thinned_out(make_feed):
    feed = make_feed(servers=3)
    server, member = feed.servers[0], etcd_of(feed.servers[0])
    with contextlib.ExitStack() as stack:
        address = server.host, server.port + 3
        links = [stack.enter_context(socket.create_connection(address, DEADLINE_S)) for _ in range(300)]
        long_hello = iter(b"\x16\x03\x01\x3f\xff" + bytes(0x3FFF))

        def count_open():
            """etcd itself ends only a connection that is silent for 5 s."""
            byte = bytes([next(long_hello)])
            for link in links[:]:
                try:
                    link.sendall(byte)
                except OSError:
                    links.remove(link)
            return len(links)

        wait_until(lambda: count_open() <= 100, "the crowd to be thinned out")
    feed.wait_until_healthy()
    assert etcd_of(server) == member
