"""Bundles and backups that were put away know nothing of what has changed since."""

import re
import shutil

from harness import kestrel, wait_until
from rig.feed import Server
from test_files import sending
from test_old_disks import log_of
from test_server_changes import await_end, place
from test_upgrades import later_release, package


def move_and_keep(feed, old, kept):
    """Gives the copy of the new bundle that was made before it first ran."""
    new = place(feed, "move", old.name, f"127.0.1.{old.name[1]}", "--authority", feed.folder)
    copy = Server(shutil.copytree(new.config.parent, kept / "feed" / new.name))
    new.start()
    await_end(feed, old)
    feed.servers.append(new)
    feed.wait_until_healthy()
    return copy


def test_the_bundles_of_three_moves_restore_a_feed_that_has_lost_every_disk(make_feed, tmp_path):
    feed = make_feed(servers=3)
    kept = [move_and_keep(feed, old, tmp_path) for old in list(feed.servers)]
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.kill()
    feed.servers[:] = kept
    for server in kept:
        server.start()
    wait_until(lambda: all("old machine's place" in log_of(server) for server in kept), "their wait")
    root = feed.folder / "root.key"
    said = kestrel("restore", "--config", kept[0].config, tmp_path / "backup", "--root", root).stdout
    feed.wait_until_healthy()
    assert feed.redis().hget("K0001", "bid") == "1.00"
    assert int(re.search(r"as lineage (\d+)", said)[1]) == int(feed.broadcaster().status()["lineage"])


def test_a_renewal_from_a_kept_bundle_certifies_the_present_addresses(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    first = feed.servers[0].config.parent
    kept = shutil.copytree(first, tmp_path / "kept", ignore=shutil.ignore_patterns("data"))
    move_and_keep(feed, feed.servers[2], tmp_path)
    options = "--config", kept / "server.toml", "--authority", feed.folder, "--out", tmp_path / "new"
    assert "for s3 at 127.0.1.3" in kestrel("certify", "--renew", *options).stdout


def test_a_restore_offers_no_release_since_it_may_have_been_withdrawn(make_feed, tmp_path):
    feed = make_feed(rate=8_000_000)
    at = "--config", feed.servers[0].config

    def restore_withdraws(*options):
        kestrel("backup", *at, backup := tmp_path / "backup")
        said = kestrel("restore", *at, backup, *options).stdout
        backup.unlink()
        return "offers no release" in said

    with sending(feed, package(tmp_path, later_release(1)), "--root", feed.folder / "root.key", "--release"):
        wait_until(lambda: restore_withdraws("--dry-run"), "the offer")
    assert restore_withdraws()
    feed.wait_until_healthy()
    assert not restore_withdraws("--dry-run")
