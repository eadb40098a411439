"""The feed keeps its sources and their keys through faults and upgrades, and every reader sees a mark."""

import json
import shutil

import pytest
import redis

from harness import RECORDS, ROOT, Feed, kestrel, wait_until
from publisher_rig import credential, publisher
from terminal_daemon import Daemon
from test_importing import load, saved
from test_rolls import declare, intercepted, marks
from test_unfinished_loads import terminal_of

KEYS = [f"K{n:04}" for n in range(1, 1001)]
RELEASES = sorted((ROOT / "tests" / "releases").iterdir())


def file_without(tmp_path, *keys):
    """The file that the feed was created from, less those keys."""
    return saved(tmp_path, "".join(line for line in RECORDS.splitlines(True) if not line.startswith(keys)))


def source(feed, *words, **settings):
    return kestrel("source", *words, "--config", feed.servers[0].config, **settings)


def marked(feed):
    return [key for key, is_marked in marks(feed.broadcaster().redis()).items() if is_marked]


def test_every_reader_sees_the_mark_and_the_values(make_feed, tmp_path):
    feed = make_feed()
    assert "dropped_on" in json.loads(feed.redis().execute_command("KESTREL.SCHEMA"))["groups"][0]
    assert "1 to mark as dropped: 'K0002'" in load(feed, file_without(tmp_path, "K0002"), "--replace").stdout
    record = feed.redis().hgetall("K0002")
    assert record["last"] == "2.25" and len(day := record["dropped_on"]) == len("20250225")
    assert day in kestrel("read", "K0002", "--config", feed.terminal_config).stdout
    with Daemon(feed, tmp_path / "daemon") as daemon:
        assert daemon.call("/v1/read?key=K0002")[1]["records"][0]["values"]["dropped_on"] == day
    with terminal_of(feed, tmp_path / "state") as terminal:
        assert terminal.read(["K0002"])["K0002"]["dropped_on"] == int(day)
    load(feed, saved(tmp_path, RECORDS), "--replace")
    assert marked(feed) == []


def test_the_commands_for_sources(make_feed, tmp_path):
    feed = make_feed()
    declare(feed, file_without(tmp_path, "K00"), "second")
    assert "--source" in load(feed, tmp_path / "file.csv", check=False).stderr
    load(feed, tmp_path / "file.csv", "--source", "second")
    source(feed, "rename", "main", "first")
    assert 'name = "first"' in source(feed, "show", "first").stdout
    source(feed, "retire", "first", "--dry-run")
    assert marked(feed) == []
    source(feed, "retire", "first")
    assert marked(feed) == KEYS[:99]
    source(feed, "purge", "first", "--keys", saved(tmp_path, b"\xef\xbb\xbfK0001\r\nK0002\r\n\r\n"))
    rows = [line.split() for line in source(feed, "list").stdout.splitlines()[1:]]
    assert rows == [["first", "retired", "0", "97"], ["second", "lists", "901", "0"]]
    source(feed, "purge", "first")
    assert list(marks(feed.redis())) == KEYS[99:]


@pytest.mark.parametrize(
    "option", ["--take-over", "--new-ending", "--delete-others", "--prefix=K", "--import-ledger"]
)
def test_an_option_that_guessed_names_its_successor(option):
    done = kestrel("load", "file.csv", "--replace", option, check=False)
    assert done.returncode == 2 and "kestrel source" in done.stderr


def test_a_replaced_server_and_a_backup_know_the_sources_and_the_retired_keys(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    lost, backup = feed.servers[0], tmp_path / "backup"
    spare = shutil.copytree(lost.bundle, tmp_path / "spare", ignore=shutil.ignore_patterns("data"))
    feed.start()
    load(feed, file_without(tmp_path, "K0001"), "--replace")
    source(feed, "purge", "main")
    lost.kill()
    wait_until(lambda: shutil.rmtree(lost.bundle, ignore_errors=True) or not lost.bundle.exists())
    shutil.copytree(spare, lost.bundle)
    feed.start()
    kestrel("backup", "--config", lost.config, backup)
    load(feed, saved(tmp_path, RECORDS), "--replace")
    feed.restore(backup)
    feed.start()
    feed.redis().pipeline().hset("K0001", "bid", "1.10").hset("EURUSD", "bid", "1.10").execute()
    kestrel(
        "load", file_without(tmp_path, "K0001", "K0002"), "--replace", "--server", f"{lost.host}:{lost.port}"
    )
    assert marked(feed) == ["K0001", "K0002"]


def test_no_server_lets_a_publisher_that_may_not_list_create_a_key(make_feed):
    feed = make_feed("--publisher", "ticks", servers=3)
    publisher(feed, "set", "ticks", "--may-list", "false")
    for server in feed.servers:
        ticks = server.redis(username="ticks", password=credential(feed, "ticks"))
        with pytest.raises(redis.ResponseError, match="may not list"):
            ticks.hset("NEW", "bid", "1.00")
        ticks.hset("K0001", "bid", "1.00")
        assert not ticks.exists("NEW")


def test_a_key_that_moves_to_another_page_stays_its_sources(make_feed, tmp_path):
    feed = make_feed()
    writes = feed.redis().pipeline(transaction=False)
    for key in KEYS:
        writes.hset(f"{key}-0", "bid", "1.00").hset(f"{key}-1", "bid", "1.00")
    writes.execute()
    load(feed, file_without(tmp_path, "K0"), "--replace", "--max-delete-percent", 100)
    assert marked(feed) == KEYS[:-1]


@pytest.fixture
def upgraded(request, tmp_path):
    """A release's feed, which was created with K0001 to K1000. K0002 has gone, and NEW came over RESP."""
    shutil.unpack_archive(request.param / "stored.tar.xz", tmp_path / "stored")
    feed = Feed(tmp_path / "stored" / "feed")
    yield feed.start()
    feed.kill()
    shutil.rmtree(feed.servers[0].data)


@pytest.mark.parametrize("upgraded", RELEASES[4:6], ids=lambda release: release.name, indirect=True)
def test_a_release_with_sources_goes_on_rolling_its_own_keys(upgraded, tmp_path):
    file = file_without(tmp_path, "K0001", "K0002")
    assert "before the upgrade" in load(upgraded, file, "--replace", check=False).stderr
    load(upgraded, file, "--replace", "--overrule", "streams")
    assert marked(upgraded) == ["K0001"]


@pytest.mark.parametrize("upgraded", RELEASES[6:], ids=lambda release: release.name, indirect=True)
def test_a_release_that_recorded_its_streams_rolls_and_keeps_their_prices(upgraded, tmp_path):
    load(upgraded, file_without(tmp_path, "K0001", "K0002"), "--replace")
    assert marked(upgraded) == ["K0001"]
    assert upgraded.redis().hget("K0003", "bid") == "9.75"


@pytest.mark.parametrize("upgraded", RELEASES[:4], ids=lambda release: release.name, indirect=True)
def test_the_ledger_of_every_release_is_adopted(upgraded, tmp_path):
    file = file_without(tmp_path, "K0001", "K0002")
    refused = load(upgraded, file, "--replace", check=False)
    assert refused.returncode == 1 and "--adopt" in refused.stderr
    rows = [line.split() for line in source(upgraded, "list").stdout.splitlines()[3:]]
    (series,) = (row[0] for row in rows if "'K0001'" in row)
    with Daemon(upgraded, tmp_path / "state") as daemon:
        assert "dropped_on" not in daemon.call("/v1/read?key=K0001")[1]["records"][0]["values"]
        declare(upgraded, file, "main", adopt=[series])
        load(upgraded, file, "--replace", "--overrule", "streams")
        # Release 0.1.0 kept no ledger, so nothing tells its files' keys from others.
        assert marked(upgraded) == (["K0001", "NEW"] if len(rows) == 1 else ["K0001"])
        wait_until(lambda: daemon.call("/v1/read?key=K0001")[1]["records"][0]["values"].get("dropped_on"))


@pytest.mark.parametrize("upgraded", RELEASES[1:2], ids=["0.2.0"], indirect=True)
def test_a_bundles_damaged_ledger_is_an_error(upgraded):
    ledger = upgraded.servers[0].bundle / "loads" / "keys"
    ledger.write_bytes(ledger.read_bytes()[:-1])
    done = source(upgraded, "list", check=False)
    assert done.returncode == 1 and "damaged" in done.stderr


def test_a_loader_of_an_earlier_release_is_told_to_upgrade(feed):
    with pytest.raises(redis.ResponseError, match="upgrade it"):
        feed.redis().execute_command("KESTREL.LEDGER", "NOTES")


def test_no_batch_of_an_earlier_releases_loader_commits(feed):
    with pytest.raises(redis.ResponseError, match="^NORUN"):
        feed.redis().pipeline().execute_command("KESTREL.BATCH", "load-0123456789abcdef", 1).delete(
            "K0001"
        ).execute()
    assert feed.redis().exists("K0001")


def test_a_load_names_the_release_of_servers_that_know_no_sources(feed, tmp_path):
    with intercepted(feed, lambda _: b"-ERR KESTREL.LEDGER takes PIECE\r\n", b"SOURCES") as address:
        done = kestrel("load", saved(tmp_path, RECORDS), "--server", address, check=False)
    assert done.returncode == 1 and "the servers run release" in done.stderr
