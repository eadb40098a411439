"""A restore acts at once on the servers that answer, and on no others."""

import shutil

import pytest

from harness import KESTREL, kestrel, wait_until
from rig import programs
from server_rig import Publisher
from test_old_disks import log_of
from test_overlooked_disks import check_asks, go_on_without, has_kept_discards, restore_alone


@pytest.fixture
def changed(make_feed, tmp_path):
    """Makes a feed whose bid of K0001 is 1.00 in the backup, and has since become 2.00."""

    def make(servers=3):
        feed = make_feed(servers=servers)
        kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
        feed.redis().hset("K0001", "bid", "2.00")
        return feed, ("restore", "--config", feed.servers[0].config, tmp_path / "backup", "--clear-air")

    return make


def bids_on(servers):
    wait_until(lambda: all(server.status().get("ready") for server in servers), "the servers")
    return {server.redis().hget("K0001", "bid") for server in servers}


@pytest.mark.parametrize("servers", [1, 3])
def test_one_command_restores_a_feed_under_load(changed, servers):
    feed, restore = changed(servers)
    writer = Publisher(feed.servers)
    writer.advance()
    assert kestrel(*restore, "--dry-run").stdout.count("which has reached version") == servers
    assert bids_on(feed.servers) == {"2.00"}
    kestrel(*restore)
    writer.stop()
    assert bids_on(feed.servers) == {"1.00"}
    wait_until(lambda: all(map(has_kept_discards, feed.servers)), "the copies")
    wait_until(lambda: not list(feed.folder.rglob("permit")), "every permit to be spent")
    feed.wait_until_healthy()


@pytest.mark.parametrize("servers, off", [(3, "s3"), (5, "s4,s5")])
def test_silent_servers_must_be_confirmed_off_and_keep_their_history_when_they_return(changed, servers, off):
    feed, restore = changed(servers)
    present, absent = feed.servers[: servers // 2 + 1], feed.servers[servers // 2 + 1 :]
    for server in absent:
        server.kill()
    for wrong in ([], ["--confirm-off", "s2"]):
        assert f"--confirm-off {off}" in kestrel(*restore, *wrong, check=False).stderr
    assert "no server called s9" in kestrel(*restore, "--confirm-off", "s9", check=False).stderr
    assert bids_on(present) == {"2.00"}
    kestrel(*restore, "--confirm-off", off)
    assert bids_on(present) == {"1.00"}
    assert bids_on(feed.start().servers) == {"1.00"}
    for server in absent:
        wait_until(lambda s=server: "the feed does not go on from" in s.log.read_text(), "the warning")
        assert any(server.data.glob("discarded/*/log/*"))


def test_a_stopped_server_is_left_no_permit_if_the_others_can_go_on(changed):
    feed, restore = changed()
    stopped, *others = feed.servers
    stopped.stop()
    kestrel(*restore)
    assert bids_on(others) == {"1.00"}
    assert not (stopped.data / "log" / "permit").exists()


def test_a_server_that_cannot_store_the_backup_stops_the_restore_before_anything_changes(changed):
    feed, restore = changed()
    (feed.servers[2].data / "checkpoints" / "restore.partial.partial").mkdir()
    assert "s3 did not take" in kestrel(*restore, check=False).stderr
    assert bids_on(feed.servers) == {"2.00"}
    feed.kill()
    assert bids_on(feed.start().servers) == {"2.00"}
    assert not list(feed.folder.rglob("restore.partial*"))


def test_a_restore_that_only_one_server_began_discards_nothing_and_can_be_repeated(changed):
    feed, restore = changed()
    first, *others = feed.servers
    for server in others:  # They fail between their checkpoint and their permit.
        (server.data / "log" / "permit.partial").mkdir()
    with programs.running(KESTREL, *restore):
        wait_until(lambda: not any(server.running() for server in others), "both to fail")
    for server in others:
        (server.data / "log" / "permit.partial").rmdir()
        server.start()
    wait_until(lambda: "two histories: s1 against s2 and s3" in log_of(first), "the question")
    kestrel(*restore)
    assert bids_on(feed.servers) == {"1.00"}


def test_a_permit_on_one_disk_starts_beside_empty_disks_only(changed, tmp_path):
    """Release 0.4.0 left such a permit after every restore."""
    feed, _ = changed()
    first, *others = feed.servers
    feed.kill()
    restore_alone(first, tmp_path / "backup")
    check_asks(feed, "two histories")
    for server in others:
        server.kill()
        shutil.rmtree(server.data)
    assert bids_on(feed.start().servers) == {"1.00"}


def test_a_restore_does_not_reread_settings_that_are_being_edited(changed):
    feed, restore = changed()
    with feed.servers[2].config.open("a") as settings:
        settings.write("half a line")
    kestrel(*restore)
    assert bids_on(feed.servers) == {"1.00"}


def test_a_server_that_joined_later_does_not_vouch_that_the_old_history_ended(changed, tmp_path):
    feed, _ = changed()
    restored, emptied, absent = feed.servers
    feed.kill()
    restore_alone(restored, tmp_path / "backup")
    shutil.rmtree(emptied.data)
    go_on_without(feed, absent)
    absent.start()
    wait_until(lambda: "two histories" in log_of(absent) or feed.healthy(), "its return")
    assert "two histories: s3 against s1 and s2" in log_of(absent)
