"""A former server's certificate stays refused, whatever becomes of the disks."""

import contextlib
import shutil
import signal
import socket

import pytest

from harness import kestrel, wait_until
from rig.feed import Server
from rig.programs import run
from server_rig import members
from test_known_faults import known_fault
from test_new_histories import PLAIN, lists_members, lose, peer_context, start
from test_old_disks import offered_version
from test_server_changes import DISPLACED, await_end, change, move, place, refusal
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


def takes_a_backup(caller):
    done = kestrel("backup", "--config", caller.config, caller.bundle / "backup", check=False)
    assert done.returncode == 0 or "no longer" in done.stderr
    (caller.bundle / "backup").unlink(missing_ok=True)
    return done.returncode == 0


def another_bundle(feed, action, name, folder, *options):
    change(feed, action, name, "--out", folder / name, *options)
    return Server(folder / name)


def certify(server, authority, *options):
    shutil.rmtree(server.bundle / "tls")
    kestrel("certify", server.host, "--authority", authority, "--out", server.bundle / "tls", *options)


def offline_copy(feed, folder):
    """Gives the root key, beside the authority and no bundle."""
    folder.mkdir()
    for file in (feed.folder / "root.key", *feed.folder.glob("authority.*")):
        shutil.copy(file, folder)
    return folder / "root.key"


def replace_the_first_machine(feed, folder):
    """Gives the old one."""
    (old := feed.servers[0]).kill()
    feed.servers[0] = another_bundle(feed, "move", old.name, folder)
    feed.start()
    return old


def test_a_move_to_the_same_address_revokes_the_old_certificate(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    assert "Stop it first" in refusal(feed, "move", "s1", "--out", tmp_path / "early")
    old = replace_the_first_machine(feed, tmp_path / "new")
    assert takes_a_backup(feed.servers[0]) and not takes_a_backup(old)
    wait_until(lambda: not any(lists_members(server, old) for server in feed.servers), "the revocation")


def test_a_server_is_moved_to_the_same_address_with_its_own_bundle(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    (old := feed.servers[-1]).kill()
    feed.servers[-1] = another_bundle(feed, "move", old.name, tmp_path / "new")
    assert takes_a_backup(feed.start().servers[-1]) and not takes_a_backup(old)


def is_kept_out(server, asker):
    (row,) = (row for row in members(asker)["members"] if row["name"] == server.name)
    return row["seat"] != "voter" and "revoked" in row["state"]


@pytest.mark.parametrize("broadcasts", [False, True])
def test_a_server_that_hung_through_its_move_to_the_same_address_leaves(make_feed, tmp_path, broadcasts):
    feed = make_feed("--tls", servers=3)
    broadcaster = feed.broadcaster()
    old = next(server for server in feed.servers if (server is broadcaster) == broadcasts)
    old.signal(signal.SIGSTOP)
    new = another_bundle(feed, "move", old.name, tmp_path / "new")
    old.signal(signal.SIGCONT)
    # One whose member was removed before it woke has no log to read, and only waits.
    wait_until(lambda: not old.running() or is_kept_out(old, new), "the old server to leave")
    assert "its certificate has been revoked" in old.log.read_text()
    if not old.running():
        assert old.process.returncode == kestrel("serve", old.config, check=False).returncode == DISPLACED
    old.kill()
    feed.servers[feed.servers.index(old)] = new
    feed.start()


def test_every_bundle_of_a_repeated_addition_holds_until_the_removal(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    address = "--host", feed.servers[0].host, "--port", feed.servers[0].port + 100
    bundles = [another_bundle(feed, "add", "s4", tmp_path / name, *address) for name in "ab"]
    assert all(map(takes_a_backup, bundles))
    change(feed, "remove", "s4")
    wait_until(lambda: not any(map(takes_a_backup, bundles)), "the revocation")


def with_a_revoked_offline_bundle(make_feed, folder):
    """Gives a feed whose disks are lost, and whose first bundle is older than the backup's revocations."""
    feed = make_feed("--tls", servers=3)
    old = replace_the_first_machine(feed, folder / "new")
    kestrel("backup", "--config", feed.servers[1].config, folder / "backup")
    lose(*feed.servers)
    shutil.rmtree(old.data)
    feed.servers[0] = old
    return feed


def test_a_restore_names_the_servers_whose_certificates_are_revoked(make_feed, tmp_path):
    feed = with_a_revoked_offline_bundle(make_feed, tmp_path)
    start(*feed.servers)
    old, good, _ = feed.servers
    for server in (old, good):
        said = kestrel("restore", "--config", server.config, tmp_path / "backup", *PLAIN, check=False).stderr
        assert "the certificate of s1, which has been revoked" in said and "`kestrel certify`" in said
    old.kill()
    certify(old, feed.folder)
    start(old)
    kestrel("restore", "--config", good.config, tmp_path / "backup", *PLAIN)
    feed.wait_until_healthy()


def test_a_server_says_that_its_certificate_is_revoked(make_feed, tmp_path):
    feed = with_a_revoked_offline_bundle(make_feed, tmp_path)
    old, *others = feed.servers
    start(*others)
    kestrel("restore", "--config", others[0].config, tmp_path / "backup", "--confirm-off", "s1", *PLAIN)
    start(old)
    wait_until(lambda: "`kestrel certify`" in members(others[0])["members"][0]["state"], "the cause")
    assert "two histories" not in old.log.read_text()
    old.kill()
    certify(old, feed.folder)
    feed.start()


def test_a_move_within_one_host_revokes_the_old_certificate(make_feed):
    feed = make_feed("--tls", servers=3)
    old = feed.servers[0]
    move(feed, old, old.host, "--port", old.port + 100)
    wait_until(lambda: not any(lists_members(server, old) for server in feed.servers), "the revocation")
    assert_refused(old, *feed.servers)


def test_a_revocation_ends_a_connection_that_was_open(make_feed):
    feed = make_feed("--tls", servers=3)
    server, former = feed.servers[0], place(feed, "add", "s4", "127.0.4.1")
    context = peer_context(former)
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
    (lone,) = make_feed("--root", offline_copy(first, tmp_path / "offline")).servers
    for each in (former, first.servers[1]):
        assert_refused(each, lone)


def rebuild_twice(make_feed, folder):
    """Both times from offline storage. Gives the last feed, a server of the one before, and one that
    the other copy of the authority has certified."""
    root = offline_copy(make_feed("--tls", start=False), folder / "offline")
    second = make_feed("--root", root, start=False)
    shutil.copytree(second.servers[0].bundle, folder / "unlisted/s1")
    certify(unlisted := Server(folder / "unlisted/s1"), second.folder)
    return make_feed("--root", root), second.servers[0], unlisted


def calling(server, caller):
    """Gives that server's settings and trust, with the caller's certificate."""
    bundle = caller.bundle / "calling" / server.name
    shutil.rmtree(bundle, ignore_errors=True)
    shutil.copytree(server.bundle, bundle, ignore=shutil.ignore_patterns("data"))
    for file in caller.bundle.glob("tls/servers/server.*"):
        shutil.copy(file, bundle / "tls/servers")
    return Server(bundle)


def is_let_in(server, caller):
    bundle = calling(server, caller)
    done = kestrel("backup", "--config", bundle.config, bundle.bundle / "backup", check=False)
    assert done.returncode == 0 or (done.returncode == 1 and "no server could give a backup" in done.stderr)
    return done.returncode == 0


def test_a_second_rebuild_revokes_the_certificates_of_the_first(make_feed, tmp_path):
    feed, earlier, unlisted = rebuild_twice(make_feed, tmp_path)
    (lone,) = feed.servers
    assert not is_let_in(lone, earlier) and not is_let_in(lone, unlisted)
    assert_refused(earlier, lone)
    certify(unlisted, tmp_path / "offline")
    assert is_let_in(lone, unlisted)


def test_a_rebuild_revokes_the_bundles_of_a_feed_that_had_one_authority(make_feed):
    first = with_one_authority(make_feed("--tls", start=False))
    (lone,) = make_feed("--root", first.folder / "root.key").servers
    assert lists_members(lone, lone) and not lists_members(lone, first.servers[0], "tls")
    assert lone.redis(ssl=True, ssl_ca_certs=first.folder / "authority.pem").ping()


def test_a_rebuild_closes_the_logs_port_to_a_certificate_that_nothing_lists(make_feed, tmp_path):
    feed, earlier, unlisted = rebuild_twice(make_feed, tmp_path)
    assert_refused(earlier, *feed.servers)
    assert_refused(unlisted, *feed.servers)
    assert not lists_members(feed.servers[0], unlisted, "tls")


def test_an_older_copy_of_the_authority_certifies_a_server_like_a_current_bundle(make_feed, tmp_path):
    first = make_feed("--tls", start=False)
    older = offline_copy(first, tmp_path / "offline").parent
    (lone,), (former,) = make_feed("--root", first.folder / "root.key").servers, first.servers
    certify(former, older)
    assert_refused(former, lone)
    certify(former, older, "--config", lone.config)
    assert lists_members(lone, former)


def with_one_authority(feed, serial=None):
    """Gives it bundles as 0.6.0 made them, or as earlier releases did if `serial` is like theirs."""
    (feed.folder / "authority.servers").unlink()
    if serial:
        pem, key = feed.folder / "authority.pem", feed.folder / "authority.key"
        pem.write_text(run("openssl", "x509", "-in", pem, "-signkey", key, "-set_serial", serial).stdout)
    for server in feed.servers:
        certify(server, feed.folder)
    return feed


def renew(feed, folder):
    """Its servers must be stopped."""
    kestrel(
        "certify", "--renew", "--config", feed.servers[0].config, "--authority", feed.folder, "--out", folder
    )
    for server in feed.servers:
        shutil.rmtree(server.bundle / "tls")
        shutil.move(folder / server.name, server.bundle / "tls")


def test_a_feed_that_may_have_untracked_certificates_is_unhealthy_until_they_are_renewed(make_feed, tmp_path):
    feed = with_one_authority(make_feed("--tls", servers=3, start=False), "0x" + "F1" * 15)
    first = feed.start().servers[0]
    former = place(feed, "add", "s4", "127.0.4.1")
    change(feed, "remove", "s4")
    certify(former, feed.folder)  # No log has noted this one, as none did before 0.6.0.
    wait_until(
        lambda: "certify --renew" in kestrel("status", first.config, check=False).stdout, "the problem"
    )
    assert lists_members(first, former, "tls")
    feed.kill()
    renew(feed, tmp_path / "new")
    for server in feed.start().servers:
        assert lists_members(server, server) and not lists_members(server, former, "tls")
    first.redis(ssl=True, ssl_ca_certs=former.bundle / "tls/authority.pem").hset("K0001", "volume", 1)


def test_the_upgrade_renews_every_certificate_from_before_the_servers_had_their_own_authority(make_feed):
    feed = make_feed("--tls", start=False)
    check = "upgrade", "--check", feed.servers[0].config
    assert "certify --renew" not in kestrel(*check).stdout
    with_one_authority(feed)
    assert "certify --renew" in kestrel(*check).stdout


@known_fault("only the offline authority can shut out a certificate of which no release kept a trace")
def test_a_certificate_from_before_an_earlier_releases_rebuild_is_refused(make_feed, tmp_path):
    feed = with_one_authority(make_feed("--tls", start=False), "0x" + "F1" * 15)
    former = Server(shutil.copytree(feed.servers[0].bundle, tmp_path / "former/s1"))
    certify(former, feed.folder)
    (server,) = feed.start().servers
    assert lists_members(server, server, "tls")
    if lists_members(server, former, "tls"):
        pytest.fail("it opens the log's port")


def test_a_former_servers_bundle_does_not_list_the_servers(make_feed):
    feed = make_feed("--tls", servers=3)
    former = with_a_former_server(feed)
    place(feed, "add", "s5", "127.0.5.1")
    listing = kestrel("server", "list", "--config", former.config, check=False)
    assert listing.returncode == 1 and "no longer takes" in listing.stderr
    seen = kestrel("members", "--config", former.config, check=False).stdout
    assert "s5" not in listing.stdout + listing.stderr + seen and "voter" not in seen
    assert kestrel("serve", former.config, check=False).returncode == DISPLACED


def test_a_server_is_removed_with_its_own_bundle(make_feed):
    feed = make_feed("--tls", servers=3)
    feed.servers.append(last := place(feed, "add", "s4", "127.0.4.1"))
    feed.start()
    assert "s4 is removed" in change(feed, "remove", "s4").stdout
    await_end(feed, last)
    feed.wait_until_healthy()
