"""A former server's certificate stays refused, whatever becomes of the disks."""

import contextlib
import shutil
import socket
import ssl

import pytest

from harness import kestrel, wait_until
from test_known_faults import known_fault
from test_new_histories import PLAIN, lists_members
from test_old_disks import offered_version
from test_server_changes import await_end, change, place
from test_two_sites import survive


def with_a_former_server(feed, *options):
    """Gives one that was added and removed."""
    former = place(feed, "add", "s4", "127.0.4.1", *options)
    change(feed, "remove", "s4")
    wait_until(lambda: not any(lists_members(server, former) for server in feed.servers), "the revocation")
    return former


def assert_refused(former, *servers):
    for server in servers:
        assert lists_members(server, server) and not lists_members(server, former)


def test_a_move_within_one_host_revokes_the_old_certificate(make_feed):
    feed = make_feed("--tls", servers=3)
    old = feed.servers[0]
    new = place(feed, "move", old.name, old.host, "--port", old.port + 100)
    await_end(feed, old)
    feed.servers.append(new)
    feed.start()
    wait_until(lambda: not any(lists_members(server, old) for server in feed.servers), "the revocation")
    assert_refused(old, *feed.servers)


def test_a_revocation_ends_a_connection_that_was_open(make_feed):
    feed = make_feed("--tls", servers=3)
    server, former = feed.servers[0], place(feed, "add", "s4", "127.0.4.1")
    context = ssl.create_default_context(cafile=former.bundle / "tls/authority.pem")
    context.load_cert_chain(former.bundle / "tls/server.pem", former.bundle / "tls/server.key")
    link = socket.create_connection((server.host, server.port + 3))
    with context.wrap_socket(link, server_hostname=server.host) as secure:

        def is_answered():
            with contextlib.suppress(OSError):
                secure.sendall(b"GET /members HTTP/1.1\r\nHost: etcd\r\n\r\n")
                return secure.recv(100_000)

        assert b" 200 " in is_answered()
        change(feed, "remove", "s4")
        wait_until(lambda: not is_answered(), "its end")


def test_a_backup_keeps_the_revocations_through_the_loss_of_every_disk(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    former = with_a_former_server(feed)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.kill()
    for server in feed.servers:
        shutil.rmtree(server.data)
    feed.restore(tmp_path / "backup")
    assert_refused(former, *feed.start().servers)


def test_a_recovery_from_other_log_folders_keeps_the_revocations(make_feed):
    feed = make_feed("--tls", servers=3)
    former, (first, *others) = with_a_former_server(feed), feed.servers
    feed.kill()
    shutil.rmtree(first.data / "log")
    for server in others:
        shutil.rmtree(server.data)
    version = offered_version(first)
    feed.start_around(first)
    kestrel("recover", first.config, "--accept-loss-after", version, *PLAIN)
    feed.start()
    wait_until(
        lambda: not any(lists_members(server, former) for server in others), "the others to hear of it"
    )
    assert_refused(former, *feed.servers)


def test_a_survivor_keeps_the_revocations(make_feed):
    feed = make_feed("--tls", "--sites", "A,A,B", servers=3)
    former, (*lost, survivor) = with_a_former_server(feed, "--site", "A"), feed.servers
    for server in lost:
        server.kill()
    survive(survivor, lost)
    assert_refused(former, survivor)


def test_a_rebuild_revokes_every_earlier_certificate(make_feed, tmp_path):
    first = make_feed("--tls", servers=3)
    former = with_a_former_server(first)
    first.kill()
    for file in (first.folder / "root.key", *first.folder.glob("authority.*")):
        shutil.copy(file, tmp_path)
    (lone,) = make_feed("--root", tmp_path / "root.key").servers
    for each in (former, first.servers[1]):
        assert_refused(each, lone)


@known_fault("a former server learns of its removal from that list")
def test_a_former_servers_bundle_does_not_list_the_servers(make_feed):
    feed = make_feed("--tls", servers=3)
    former = with_a_former_server(feed)
    place(feed, "add", "s5", "127.0.5.1")
    if "127.0.5.1" in kestrel("server", "list", "--config", former.config, check=False).stdout:
        pytest.fail("it lists a later server")
