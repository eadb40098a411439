"""The memory that bodies take in a daemon. The sanitizers take their own, so this runs without them."""

import contextlib
import socket

import pytest

from harness import DEADLINE_S
from terminal_daemon import Daemon

CHUNKED = (
    b"POST /v1/value HTTP/1.1\r\nHost: 127.0.0.1:%d\r\n"
    b"Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
)
UPGRADE = (
    b"GET /v1/value HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)
TYPE_AND_EMPTY_FRAGMENT = b"\x81\x88\0\0\0\0text/csv\x02\x80\0\0\0\0"  # The masks are zero.


def peak_bytes(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))


@pytest.mark.parametrize(
    "head, opening, piece",
    [
        (CHUNKED, b"", b"7530\r\n" + bytes(30_000) + b"\r\n"),
        (UPGRADE, TYPE_AND_EMPTY_FRAGMENT, b"\0\xfe\x75\x30" + bytes(4 + 30_000)),
    ],
    ids=["chunked", "web_socket"],
)
def test_bodies_of_no_stated_length_keep_near_their_bound(feed, tmp_path, head, opening, piece):
    def begin(daemon):
        sender = socket.create_connection(("127.0.0.1", daemon.port), DEADLINE_S)
        sender.sendall(head % daemon.port)
        assert sender.recv(1000).startswith(b"HTTP/1.1 10")
        sender.sendall(opening)
        return sender

    with Daemon(feed, tmp_path) as daemon:
        idle = peak_bytes(daemon.process)
        for _ in range(3):
            with contextlib.ExitStack() as stack:
                senders = [stack.enter_context(begin(daemon)) for _ in range(900)]
                for _ in range(20):
                    for sender in senders:
                        with contextlib.suppress(OSError):  # It has been refused.
                            sender.sendall(piece)
                    daemon.call("/v1/status")
        assert peak_bytes(daemon.process) - idle < 400 << 20
