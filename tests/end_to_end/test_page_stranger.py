"""An open page beside another program that takes its daemon's port."""

import base64
import hashlib
import json
import os
import re
import socket
import socketserver
import threading

import pytest

from harness import wait_until
from terminal_daemon import Daemon
from test_traders_page import Page

HELD = "symbol,quantity\nK0002,4\n"
WEB_SOCKET_GUID = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"


class Stranger(socketserver.ThreadingTCPServer):
    """Accepts any WebSocket, sends a false valuation twice, and keeps what it is sent."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, port, valuation):
        super().__init__(("127.0.0.1", port), None)
        self.line, self.heads, self.frames = json.dumps(valuation).encode(), [], []
        threading.Thread(target=self.serve_forever).start()

    def finish_request(self, request, address):
        head = request.recv(65536)
        if key := re.search(rb"Sec-WebSocket-Key: (\S+)", head):
            accept = base64.b64encode(hashlib.sha1(key[1] + WEB_SOCKET_GUID).digest())
            request.sendall(b"HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: upgrade\r\n")
            request.sendall(b"Sec-WebSocket-Accept: " + accept + b"\r\n\r\n")
            request.sendall((b"\x81\x7e" + len(self.line).to_bytes(2, "big") + self.line) * 2)
            self.frames.append(request.recv(65536))
        self.heads.append(head.split(b"\r\n")[0].decode())


def test_an_open_page_trusts_only_the_daemon_that_served_it(browser, make_feed, tmp_path):
    page, daemon = Page(browser, tmp_path), Daemon(make_feed(), tmp_path / "state")
    with daemon:
        browser.get(daemon.url)
        page.wait_until_restored()
        page.choose("#holdings", HELD)
        page.find("#portfolio-name").send_keys("Secret\t")
        page.wait_for("9.00")
        forged = daemon.call("/v1/value", HELD.replace("4", "400"))[1]
    assert (tmp_path / "state/page.key").stat().st_mode & 0o077 == 0
    with Stranger(daemon.port, forged) as stranger:
        try:
            page.find("#search").send_keys("secret")
            assert "900.00" not in page.wait_for("Another program than the one that served this page")
            paths = {"/v1/feed", "/v1/value/watch"}
            wait_until(lambda: {head.split()[1].split("?")[0] for head in stranger.heads if head} >= paths)
        finally:
            stranger.shutdown()
    assert "secret" not in " ".join(stranger.heads).lower()
    assert {frame[:1] for frame in stranger.frames} <= {b"\x88", b""}, "it was sent more than a close"
    with daemon:
        page.wait_for("9.00")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second user")
def test_a_challenge_that_another_user_passes_on_gets_another_proof(make_feed, tmp_path):
    def proof(user):
        with socket.socket() as connection:
            os.fchown(connection.fileno(), user, -1)
            connection.connect(("127.0.0.1", daemon.port))
            connection.sendall(
                b"GET /v1/feed?challenge=a.b HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\n"
                b"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\n"
                b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
            )
            with connection.makefile("rb") as reply:
                while reply.readline().strip():
                    pass
                return reply.read(66)

    with Daemon(make_feed(), tmp_path / "state") as daemon:
        assert proof(0) == proof(0) != proof(1234)
