"""Only holders of a feed's secrets reach its servers' own ports, whether or not it has TLS files."""

import shutil
import socket
import ssl
import stat

import pytest

from harness import ROOT, Feed, kestrel, wait_until

HTTP1 = b"GET /version HTTP/1.0\r\n\r\n"
HTTP2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
PEER_CALLS, ETCD, SUPERVISOR = 2, 3, 4


def certificate_of(server):
    """What the server's running member presents, with its key."""
    return max(server.data.glob("log/etcd-*/own.pem"))


def is_answered(server, offset, context=None):
    try:
        with socket.create_connection((server.host, server.port + offset), 60) as plain:
            with context.wrap_socket(plain) if context else plain as link:
                link.sendall(HTTP1 if offset == ETCD else HTTP2)
                reply = link.recv(100)
    except (ssl.SSLError, ConnectionError):
        return False
    return b" 200 " in reply if offset == ETCD else reply[3:4] == b"\4"  # HTTP/2 opens with SETTINGS.


def tls(offset, holder=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["http/1.1"] if offset == ETCD else ["h2"])
    if holder:
        context.load_cert_chain(certificate_of(holder))
    return context


def check_private(server, stranger):
    for offset in (PEER_CALLS, ETCD, SUPERVISOR):
        assert not is_answered(server, offset), offset
        assert not is_answered(server, offset, tls(offset)), offset
        assert not is_answered(server, offset, tls(offset, stranger)), offset
        assert is_answered(server, offset, tls(offset, server)), offset
    (client_socket,) = server.data.glob("log/etcd-*/client:0")
    for path in (client_socket.parent, certificate_of(server), *server.bundle.glob("*.key")):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


@pytest.mark.parametrize("options", [(), ("--tls",)], ids=["default", "tls"])
def test_a_new_feed_is_private(make_feed, feed, options):
    check_private(make_feed(*options, servers=3).servers[0], feed.servers[0])


def test_a_feed_from_the_first_release_is_private(feed, tmp_path):
    shutil.unpack_archive(ROOT / "tests/releases/0.1.0/stored.tar.xz", tmp_path)
    stored = Feed(tmp_path / "feed")
    try:
        check_private(stored.start().servers[0], feed.servers[0])
    finally:
        stored.kill()
        shutil.rmtree(stored.servers[0].data)


def test_bundles_without_a_peer_key_agree_on_one_that_outlasts_the_signing_key(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    for server in feed.servers:
        (server.bundle / "peer.key").unlink()
    replaced = feed.start().servers[0]
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "new.key")
    replaced.kill()
    shutil.rmtree(replaced.data)
    shutil.copy(tmp_path / "new.key", replaced.bundle / "signing.key")
    replaced.start()
    wait_until(lambda: kestrel("members", replaced.config, check=False).returncode == 0, "three voters")
