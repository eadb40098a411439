"""Neither a restore nor a rebuild makes a dead publisher's prices look fresh."""

import shutil
import time
from contextlib import contextmanager

import pytest

from harness import Feed, kestrel
from publisher_rig import TWO_PUBLISHERS, admits, client, listed, publisher, silent_on_air


def rebuild_command(feed, folder, more_settings=""):
    """As the manual says. The feed needs a publisher called kept."""
    (server,), settings, schema = feed.servers, folder / "feed.toml", folder / "schema.json"
    shared = server.config.read_text().partition("# The rest is the same on every server.")[2]
    settings.write_text(shared + publisher(feed, "list", "--toml").stdout + more_settings)
    schema.write_text(client(feed, server, "kept").execute_command("KESTREL.SCHEMA"))
    (records := folder / "records.csv").write_text("symbol,bid\nK0001,5.00\nK0002,5.00\n")
    files = "--config", settings, "--schema", schema, "--records", records
    return "create", folder / "rebuilt", "--root", feed.folder / "root.key", *files


@contextmanager
def rebuilt_from(feed, folder, beside_bundle=True):
    command = rebuild_command(feed, folder)
    feed.kill()
    bundle = feed.servers[0].bundle
    kept = bundle if beside_bundle else bundle.rename(folder / "far away")
    kestrel(*command)
    kept.rename(bundle)
    rebuilt = Feed(folder / "rebuilt")
    try:
        yield rebuilt.start()
    finally:
        rebuilt.kill()


def load_as_kept(feed, credential_folder, tmp_path):
    (file := tmp_path / "reference.csv").write_text("symbol,ask\nK0002,6.00\n")
    login = "--publisher", "kept", "--credential-file", credential_folder / "kept.credential"
    kestrel("load", file, "--config", feed.servers[0].config, *login)


@pytest.mark.parametrize("disk_survives", [True, False])
def test_a_publisher_that_died_after_a_backup_in_its_close_is_named_after_the_restore(
    make_feed, tmp_path, disk_survives
):
    feed = make_feed("--publisher", "quotes")
    server = feed.servers[0]
    quotes = client(feed, server, "quotes")
    quotes.hset("K0001", "bid", "2.00")
    quotes.execute_command("KESTREL.SESSION", "CLOSED", time.time_ns() + 86_400 * 10**9)
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    quotes.execute_command("KESTREL.SESSION", "OPEN")
    if not disk_survives:
        server.kill()
        shutil.rmtree(server.config.parent / "data")
    feed.restore(tmp_path / "backup", "--publishers", "quotes")
    feed.start()
    assert silent_on_air(feed) == ["quotes"]
    client(feed, server, "quotes").hset("K0001", "bid", "3.00")
    assert silent_on_air(feed) == []


def test_a_restore_remembers_a_stream_that_began_after_the_backup(make_feed, tmp_path):
    feed = make_feed("--publisher", "kept")
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    client(feed, feed.servers[0], "kept").hset("K0001", "bid", "2.00")
    publisher(feed, "set", "kept", "--key-prefixes", "K0002")
    feed.restore(tmp_path / "backup", "--publishers", "kept")
    load_as_kept(feed.start(), feed.folder, tmp_path)
    assert silent_on_air(feed) == ["kept"]


@pytest.mark.parametrize("beside_bundle", [True, False])
def test_a_rebuilt_feed_has_the_same_publishers(make_feed, tmp_path, beside_bundle):
    feed = make_feed(*TWO_PUBLISHERS)
    publisher(feed, "remove", "gone")
    publisher(feed, "set", "kept", "--fields", "bid", "--may-list", "false", "--silence-deadline-ms", 500)
    before = listed(feed)
    with rebuilt_from(feed, tmp_path, beside_bundle) as rebuilt:
        assert listed(rebuilt) == before
        assert [admits(feed, rebuilt.servers[0], name) for name in ("kept", "gone")] == [True, False]
        revoked = "--credential-file", feed.folder / "gone.credential"
        assert "has been revoked" in publisher(rebuilt, "add", "again", *revoked, check=False).stderr


@pytest.mark.parametrize("beside_bundle", [True, False])
def test_a_rebuilt_feed_names_a_dead_stream_for_all_that_it_wrote(make_feed, tmp_path, beside_bundle):
    feed = make_feed("--publisher", "kept")
    publisher(feed, "set", "kept", "--key-prefixes", "K")
    client(feed, feed.servers[0], "kept").hset("K0001", "bid", "2.00")
    publisher(feed, "set", "kept", "--key-prefixes", "K0002")
    with rebuilt_from(feed, tmp_path, beside_bundle) as rebuilt:
        load_as_kept(rebuilt, feed.folder, tmp_path)
        assert [silent_on_air(rebuilt, key) for key in ("K0001", "K0002", "OTHER")] == [
            ["kept"],
            ["kept"],
            [],
        ]
        client(feed, rebuilt.servers[0], "kept").hset("K0002", "bid", "3.00")
        assert [silent_on_air(rebuilt, key) for key in ("K0001", "K0002")] == [["kept"], []]


def test_a_backup_from_before_a_rebuild_has_the_same_publishers(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS)
    publisher(feed, "add", "fx")
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    publisher(feed, "set", "gone", "--rename", "renamed")
    publisher(feed, "rotate", "fx")
    before = listed(feed)
    with rebuilt_from(feed, tmp_path) as rebuilt:
        rebuilt.restore(tmp_path / "backup", "--publishers", "kept,renamed,fx")
        assert listed(rebuilt.start()) == before


def test_a_rebuild_lets_no_new_publisher_replace_a_renamed_one(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS)
    publisher(feed, "set", "gone", "--rename", "renamed")
    command = rebuild_command(feed, tmp_path, '[[publishers]]\nname = "gone"\ncredential = "new"\n')
    assert "is or was another publisher's" in kestrel(*command, check=False).stderr


def test_a_rebuilt_feed_names_a_loader_until_it_has_loaded(make_feed, tmp_path):
    feed = make_feed("--publisher", "kept")
    load_as_kept(feed, feed.folder, tmp_path)
    with rebuilt_from(feed, tmp_path) as rebuilt:
        assert silent_on_air(rebuilt) == ["kept"]
        load_as_kept(rebuilt, feed.folder, tmp_path)
        assert silent_on_air(rebuilt) == []
