"""What a connection leaves behind as it closes must not undo what its publisher writes next."""

import signal
import socket
import time
from pathlib import Path

import pytest

from harness import DEADLINE_S, kestrel, wait_until
from server_rig import etcd_of, standbys


def connect(server):
    return socket.create_connection((server.host, server.port), DEADLINE_S)


def pause(server):
    """A signal only starts the stop, which is over when every thread has met it."""
    processes = (server.process.pid, etcd_of(server))
    server.signal(signal.SIGSTOP)
    for process in processes:
        threads = Path(f"/proc/{process}/task")
        wait_until(lambda: all("T (stopped)" in each.read_text() for each in threads.glob("*/status")))


def test_a_write_that_waits_behind_a_read_is_refused_once_its_publisher_has_left(make_feed):
    feed = make_feed(servers=3)
    origin, *others = feed.servers
    with connect(origin) as link:
        for server in others:
            pause(server)
        link.sendall(b"HGET K0001 volume\r\nHSET K0001 volume 1\r\n")
        link.shutdown(socket.SHUT_WR)
        time.sleep(1.5)
        for server in others:
            server.signal(signal.SIGCONT)
        assert link.makefile().readlines()[-1].startswith("-REFUSED")
    assert wait_until(lambda: feed.healthy() and origin.redis().hget("K0001", "volume")) == "100"


def test_so_is_one_that_waited_in_the_socket_of_a_paused_server(make_feed):
    (server,) = make_feed().servers
    with connect(server) as link:
        replies = link.makefile()
        link.sendall(b"PING\r\n")
        replies.readline()
        pause(server)
        link.sendall(b"HSET K0001 volume 1\r\n")
        link.shutdown(socket.SHUT_WR)
        time.sleep(0.5)
        server.signal(signal.SIGCONT)
        assert replies.readline().startswith("-REFUSED")


def send_with_close(link, commands):
    """The kernel holds the bytes back, so that both travel in one segment."""
    link.sendall(commands, socket.MSG_MORE)
    link.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("other", [0, 1])
def test_a_write_that_the_network_held_up_does_not_undo_a_later_one(make_feed, other):
    servers = make_feed(servers=3).servers
    with connect(servers[0]) as abandoned:
        abandoned.sendall(b"PING\r\n")
        abandoned.recv(100)
        # The write is on its way, until its publisher gives up, closes the connection and writes again.
        servers[other].redis().hset("K0001", "bid", "3.00")
        send_with_close(abandoned, b"HSET K0001 bid 2.00\r\n")
        assert abandoned.recv(100).startswith(b"-REFUSED")
    assert servers[0].redis().hget("K0001", "bid") == "3.00"


def test_nor_does_one_that_was_held_up_with_the_end_of_its_handshake(make_feed):
    (server,) = make_feed().servers
    other = server.redis()
    other.ping()
    with socket.socket() as abandoned:
        # This option keeps the handshake's last packet back, for the first data to carry.
        abandoned.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
        abandoned.settimeout(DEADLINE_S)
        abandoned.connect((server.host, server.port))
        time.sleep(0.03)  # The kernel dates a handshake only to a tick.
        other.hset("K0001", "bid", "3.00")
        send_with_close(abandoned, b"HSET K0001 bid 2.00\r\n")
        assert abandoned.recv(100).startswith(b"-REFUSED")


def test_nor_does_one_whose_server_was_too_busy_to_accept_its_connection(make_feed):
    (server,) = make_feed().servers
    with connect(server) as pooled:
        for newer in range(1000, 1020):
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(0.002)
            with connect(server) as abandoned:
                pooled.sendall(b"HSET K0001 volume %d\r\n" % newer)
                time.sleep(0.001)
                send_with_close(abandoned, b"HSET K0001 volume 1\r\n")
                server.process.send_signal(signal.SIGCONT)
                abandoned.recv(200)
            if pooled.recv(200) == b":0\r\n":
                assert wait_until(lambda: server.redis().hget("K0001", "volume")) == str(newer)


def test_one_that_waits_behind_reads_does_not_either(make_feed):
    (server,) = make_feed().servers
    with connect(server) as abandoned:
        send_with_close(abandoned, b"HSET K0002 bid 1\r\nDBSIZE\r\n" * 3 + b"HSET K0001 bid 2.00\r\n")
        server.redis().hset("K0001", "bid", "3.00")
        abandoned.makefile().read()
    assert server.redis().hget("K0001", "bid") == "3.00"


@pytest.mark.parametrize("count", [1, 3])
def test_a_write_that_comes_with_its_close_commits_if_it_undoes_nothing_later(make_feed, quiet_disk, count):
    servers = make_feed(servers=count, place=quiet_disk).servers
    server = servers[0]

    def reply_unless_stalled():
        server.redis().hset("K0001", "bid", "1.00")
        with connect(server) as link:
            servers[-1].redis().hset("K0002", "bid", "3.00")
            send_with_close(link, b"HSET K0001 bid 2.00\r\n")
            reply = link.recv(200)
        return b"while the write waited" not in reply and b"no server is" not in reply and reply

    assert wait_until(reply_unless_stalled) == b":0\r\n"


def test_a_new_broadcaster_knows_which_fields_were_written_before_it(make_feed, quiet_disk):
    feed = make_feed(servers=3, place=quiet_disk)
    server = feed.servers[0]

    def other_field_commits():
        with connect(server) as same, connect(server) as other:
            for link in (same, other):
                link.sendall(b"PING\r\n")
                link.recv(100)
            server.redis().hset("K0001", "volume", 100)  # It changes nothing, and must stand all the same.
            kestrel("handover", server.config, "--to", standbys(feed)[0].name)
            send_with_close(same, b"HSET K0001 volume 1\r\n")
            assert same.recv(200).startswith(b"-REFUSED")
            send_with_close(other, b"HSET K0001 bid 2.00\r\n")
            return other.recv(200) == b":0\r\n"

    wait_until(other_field_commits)  # A server that stalls refuses what waited.
