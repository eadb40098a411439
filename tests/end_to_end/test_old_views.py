"""A server that has missed something, be it versions or settings, decides nothing by its own view."""

import signal
import socket

import pytest
import redis

from harness import DEADLINE_S, wait_until
from publisher_rig import client, credential, publisher
from server_rig import standbys


def refusal(writer, *command):
    try:
        writer.execute_command(*command)
    except redis.ResponseError as error:
        return str(error)
    return ""


def test_narrower_rights_bind_a_server_that_missed_them(make_feed):
    feed = make_feed("--publisher", "vendor", servers=3)
    missed = standbys(feed)[0]
    writer = client(feed, missed, "vendor")
    assert writer.hset("new", "ask", 1) == 1
    missed.process.send_signal(signal.SIGSTOP)
    try:
        publisher(feed, "set", "vendor", "--fields", "bid")
    finally:
        missed.process.send_signal(signal.SIGCONT)
    assert refusal(writer, "HSET", "new", "ask", 2)
    wait_until(lambda: "may not delete" in refusal(writer, "DEL", "new"), "the new rights")
    # It refuses every write while it replays what it missed.
    newest = max(server.status()["version"] for server in feed.servers)
    wait_until(lambda: missed.status()["version"] > newest, "the end of its replay")
    assert "may not change" in refusal(writer, "HSET", "new", "ask", 2)
    assert writer.hset("new", "bid", 1) == 1
    assert float(writer.hget("new", "ask")) == 1


@pytest.mark.parametrize("waiting", ["PING ALIVE", "HSET K0001 bid 1"])
def test_what_waited_at_a_paused_server_neither_commits_nor_revives_its_publisher(make_feed, waiting):
    feed = make_feed("--publisher", "quotes", "--publisher", "desk", servers=3)
    publisher(feed, "set", "quotes", "--silence-deadline-ms", 2000)
    publisher(feed, "set", "desk", "--occasional")
    paused, other = standbys(feed)
    desk = client(feed, other, "desk")

    def pass_versions(count):
        """Gives every publisher that was not named as silent meanwhile."""
        unnamed, last = set(), other.status()["version"] + count
        while (status := other.status())["version"] < last:
            unnamed |= {"quotes"} - set(status["silent_publishers"])
        return unnamed

    with socket.create_connection((paused.host, paused.port), DEADLINE_S) as connection:
        replies = connection.makefile("rb")
        connection.sendall(f"AUTH {credential(feed, 'quotes')}\r\nPING\r\n".encode())
        assert (replies.readline(), replies.readline()) == (b"+OK\r\n", b"+PONG\r\n")
        paused.process.send_signal(signal.SIGSTOP)
        try:
            pass_versions(10)
            connection.sendall(f"{waiting}\r\n".encode())
            pass_versions(120)
            desk.hset("K0001", "bid", 2)
            wait_until(lambda: other.status()["silent_publishers"] == ["quotes"], "its silence")
        finally:
            paused.process.send_signal(signal.SIGCONT)
        assert replies.readline().startswith((b"$5", b"-REFUSED"))
        assert not pass_versions(30)
    assert float(desk.hget("K0001", "bid")) == 2
