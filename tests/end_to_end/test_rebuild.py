"""`kestrel rebuild`, and the steps that `kestrel upgrade --check` prints."""

import contextlib
import json
import shutil
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import ROOT, Feed, kestrel, wait_until
from publisher_rig import client, listed, publisher
from rig import programs
from rig.feed import serial_of
from terminal_daemon import Daemon
from test_forgetful_restores import watch
from test_known_faults import known_fault
from test_new_histories import assert_encrypted, start
from test_old_disks import log_of, write_when_able
from test_seats import install, listed_seats, seats, write_list


def command(feed, *words, **options):
    return kestrel(*words, "--config", feed.servers[0].config, **options)


def rebuild(feed, folder, change):
    schema = json.loads(command(feed, "schema").stdout)
    change({field["name"]: field for field in schema["fields"]}, schema)
    (folder / "new.json").write_text(json.dumps(schema))
    files = "--root", feed.folder / "root.key", "--schema", folder / "new.json"
    return command(feed, "rebuild", folder / "rebuilt", *files, check=False)


def finer_bid(fields, _):
    fields["bid"]["scale"] = 4


def test_a_finer_tick_keeps_the_records_sources_publishers_seats_and_witnesses(make_feed, tmp_path):
    old = make_feed("--encrypted", "--publisher", "ticks", "--channel", "options=K02", servers=3)
    login = {"username": "ticks", "password": (old.folder / "ticks.credential").read_text().strip()}
    for packages in {1: "rest", 2: "*", 3: "*"}, {1: "rest", 2: "*"}:
        seats(old, "apply", write_list(tmp_path, packages), "--no-wait")
    desk = install(old, tmp_path, 1)
    old.redis(**login).hset("K0001", "bid", "1.01")
    old.redis(**login).hset("NEW", "name", "Listed by hand")
    publisher(old, "add", "heir")
    publisher(old, "set", "ticks", "--key-prefixes", "K0,NEW", "--heirs", "heir")
    for server in old.servers:
        witness = watch(server, server.name)

    def lists(feed):
        access = "--publisher", "ticks", "--credential-file", old.folder / "ticks.credential"
        sources = kestrel("source", "list", "--server", f"127.0.0.1:{feed.servers[0].port}", *access).stdout
        grants = [line.split(",")[:2] for line in listed_seats(feed)]
        return sources, command(feed, "publisher", "list").stdout, grants

    before = lists(old)
    done = rebuild(old, tmp_path, finer_bid)
    assert done.returncode == 0, done.stderr
    old.kill()
    new = Feed(tmp_path / "rebuilt")
    for server in new.servers:
        assert tomllib.loads(server.config.read_text())["witnesses"] == [witness]
        assert (server.bundle / "tokens/east").read_text() == server.name
        server.config.write_text(server.config.read_text().partition("\n[[witnesses]]")[0])
    try:
        ticks = new.start().redis(**login)
        assert lists(new) == before and ["3", ""] in before[2]
        assert (ticks.hget("K0001", "bid"), ticks.hget("NEW", "name")) == ("1.0100", "Listed by hand")
        ticks.hset("K0002", "bid", "2.0025")
        with Daemon(new, tmp_path / "state", desk) as daemon:
            read = wait_until(lambda: daemon.call("/v1/read?key=K0002&key=K0200&field=bid")[1].get("records"))
            assert (read[0]["values"], read[1]["status"]) == ({"bid": "2.0025"}, "not_entitled")
    finally:
        new.kill()


def test_a_rebuild_refuses_what_it_could_not_carry_over(feed, tmp_path):
    for change, words in [
        (lambda fields, _: fields["last"].update(scale=1), "last of 'K0001' does not fit"),
        (lambda _, schema: schema["fields"].reverse(), "must keep its name and its place"),
        (lambda _, schema: schema.update(channels=[{"name": "a", "prefixes": ["K1"]}]), "channels must stay"),
    ]:
        done = rebuild(feed, tmp_path, change)
        assert done.returncode == 1 and words in done.stderr, done.stderr
        assert not (tmp_path / "rebuilt").exists()
        feed.redis().hset("K1000", "volume", 1)


def test_each_server_keeps_its_own_settings(make_feed, tmp_path):
    old = make_feed(servers=3, start=False)
    _, second, third = old.servers
    for server, uplink in (second, "silent"), (third, "none"):
        server.config.write_text(
            server.config.read_text().replace("[air]\n", f'[air]\nuplink = "{uplink}"\n')
        )
    third.config.write_text('listen_host = "localhost"\n' + third.config.read_text())
    assert rebuild(old.start(), tmp_path, finer_bid).returncode == 0
    for before, after in zip(old.servers, Feed(tmp_path / "rebuilt").servers, strict=True):
        settings = [tomllib.loads(server.config.read_text()) for server in (before, after)]
        assert settings[1] == {**settings[0], "servers_revision": 0}

    shutil.rmtree(tmp_path / "rebuilt")
    third.stop()
    assert "s3 has not given its settings" in rebuild(old, tmp_path, finer_bid).stderr


def test_a_rebuild_from_a_file_keeps_the_heirs(make_feed, tmp_path):
    old = make_feed("--publisher", "quotes", "--publisher", "heir")
    publisher(old, "set", "quotes", "--key-prefixes", "EU:", "--heirs", "heir")
    shared = old.servers[0].config.read_text().partition("The rest is the same on every server.")[2]
    (tmp_path / "feed.toml").write_text(shared + publisher(old, "list", "--toml").stdout)
    (tmp_path / "schema.json").write_text(command(old, "schema").stdout)
    before = listed(old)
    old.kill()
    files = "--config", tmp_path / "feed.toml", "--schema", tmp_path / "schema.json"
    kestrel("create", tmp_path / "rebuilt", "--root", old.folder / "root.key", *files)
    new = Feed(tmp_path / "rebuilt")
    try:
        assert listed(new.start()) == before and before["quotes"]["heirs"] == ["heir"]
    finally:
        new.kill()


def test_a_rebuild_takes_no_other_authority_than_the_servers(make_feed, tmp_path):
    old, other = make_feed("--tls"), make_feed("--tls", start=False)
    for file in other.folder.glob("authority.*"):
        shutil.copy(file, old.folder)
    assert "holds another authority" in rebuild(old, tmp_path, finer_bid).stderr
    files = "--root", old.folder / "root.key", "--schema", tmp_path / "new.json"
    assert "holds another authority" in kestrel("create", tmp_path / "rebuilt", *files, check=False).stderr


def new_key(feed, folder):
    """Puts it in every bundle, and gives its serial."""
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", folder / "signing.key")
    for server in feed.servers:
        shutil.copy(folder / "signing.key", server.bundle)
    return serial_of(folder / "signing.key")


def test_nothing_changes_between_the_steps_of_a_rebuild_until_it_is_abandoned(make_feed, tmp_path):
    feed = make_feed("--encrypted", "--publisher", "quotes", "--publisher", "leaked", servers=3)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}), "--no-wait")
    assert rebuild(feed, tmp_path, finer_bid).returncode == 0
    serial = new_key(feed, tmp_path)
    for server in feed.servers:
        server.process.send_signal(signal.SIGHUP)
    command(feed, "handover")
    with pytest.raises(redis.ResponseError, match="a rebuild has frozen the feed"):
        client(feed, feed.broadcaster(), "quotes").hset("K0001", "volume", 1)
    changes = [
        ("publisher", "remove", "leaked"),
        ("seats", "apply", write_list(tmp_path, {1: "*"}), "--no-wait"),
        ("add-field", "high", "--type", "int"),
    ]
    for change in *changes, ("server", "add", "s4", "--host", "127.0.4.1", "--out", tmp_path / "s4"):
        assert "a rebuild has frozen the feed" in command(feed, *change, check=False).stderr, change
    assert [server.status()["air"]["key_serial"] for server in feed.servers] == [1] * 3

    assert "goes on" in command(feed, "rebuild", "--abandon", "--root", feed.folder / "root.key").stdout
    wait_until(lambda: all(each.status()["air"]["key_serial"] == serial for each in feed.servers), "the key")
    feed.wait_until_healthy()
    for change in changes:
        command(feed, *change)
    assert client(feed, feed.broadcaster(), "quotes").hget("K0001", "volume") == "100"


@pytest.mark.parametrize(
    "bundles",
    ["rebuilt", pytest.param("copied", marks=known_fault("nothing tells a copy of the abandonment"))],
)
def test_the_bundles_of_an_abandoned_rebuild_do_not_start(make_feed, tmp_path, bundles):
    old = make_feed()
    assert rebuild(old, tmp_path, finer_bid).returncode == 0
    shutil.copytree(tmp_path / "rebuilt", tmp_path / "copied")
    said = command(old, "rebuild", "--abandon", "--root", old.folder / "root.key").stdout
    assert f"{tmp_path / 'rebuilt'} no longer start" in said
    write_when_able(old.servers[0], "K0001", "bid", "2.00")
    old.kill()
    (server,) = Feed(tmp_path / bundles).servers
    server.start()
    try:
        wait_until(lambda: server.status().get("ready") or "or a permit" in log_of(server), "its decision")
        if server.status().get("ready"):
            pytest.fail("it has taken the feed over without the acknowledged write")
    finally:
        server.lose_power()


def test_a_rebuild_has_every_write_that_a_publisher_which_never_stopped_was_told_of(make_feed, tmp_path):
    old, acknowledged = make_feed(), []

    def rebuild_beside_writes():
        wait_until(lambda: acknowledged, "a write")
        return rebuild(old, tmp_path, finer_bid)

    writer = old.redis()
    with ThreadPoolExecutor() as pool:
        rebuilding = pool.submit(rebuild_beside_writes)
        while not rebuilding.done():
            with contextlib.suppress(redis.ResponseError):
                writer.hset("K0001", "volume", 1000 + len(acknowledged))
                acknowledged.append(1000 + len(acknowledged))
    assert rebuilding.result().returncode == 0
    old.kill()
    new = Feed(tmp_path / "rebuilt")
    try:
        assert int(new.start().redis().hget("K0001", "volume")) >= acknowledged[-1]
    finally:
        new.kill()


def test_an_abandoned_rebuild_leaves_the_servers_authority_as_it_was(make_feed, tmp_path):
    feed = make_feed("--tls")
    before = (feed.folder / "authority.servers").read_text()
    assert rebuild(feed, tmp_path, finer_bid).returncode == 0
    assert (feed.folder / "authority.servers").read_text() != before
    command(feed, "rebuild", "--abandon", "--root", feed.folder / "root.key")
    assert (feed.folder / "authority.servers").read_text() == before


def test_the_servers_that_a_rebuild_has_left_are_silent_until_a_restore(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    command(feed, "backup", tmp_path / "backup")
    assert rebuild(feed, tmp_path, finer_bid).returncode == 0
    server.stop()
    new_key(feed, tmp_path)
    start(server)
    wait_until(lambda: "would retire the new bundles" in str(server.status()), "the server's refusal")
    assert not server.status()["on_air"]
    feed.restore(tmp_path / "backup")
    feed.wait_until_healthy()
    assert feed.redis().hset("K0001", "volume", 1) == 0


def going_back(old, folder):
    """Gives the restore that follows a rebuild from a file, of which the running servers know nothing."""
    command(old, "backup", folder / "backup")
    old.kill()
    new_key(old, folder)
    server = old.start().servers[0]
    return lambda *word: programs.kestrel(
        "restore", "--config", server.config, folder / "backup", *word, check=False
    )


def test_going_back_asks_about_encryption_and_logins(make_feed, tmp_path):
    restore = going_back(old := make_feed(), tmp_path)
    refusal = restore().stderr
    assert "add --clear-air" in refusal and "add --no-login" in refusal
    word = "--no-login", "--seats", write_list(tmp_path, {1: "*"})
    assert "only prepared" in restore(*word).stderr
    assert "add --confirm-numbers" in restore(*word, "--encrypted").stderr
    assert "The air is encrypted" in restore(*word, "--encrypted", "--confirm-numbers").stdout
    assert_encrypted(old, tmp_path)


def test_going_back_gives_no_seat_the_keys_of_a_later_channel(make_feed, tmp_path):
    old = make_feed("--encrypted", "--channel", "fx=FX:")
    split = make_feed("--encrypted", "--channel", "fx=FX:", "--channel", "options=K02")
    seats(split, "apply", plain := write_list(tmp_path, {1: "rest", 2: ""}), "--no-wait")
    (tmp_path / "printed.csv").write_text(seats(split, "list").stdout)
    restore = going_back(old, tmp_path)
    assert "add --confirm-channels" in restore("--no-login", "--seats", plain).stderr
    assert "lacks the channels options" in restore("--no-login", "--seats", tmp_path / "printed.csv").stderr


def steps(path):
    return kestrel("upgrade", "--check", path).stdout


def test_the_check_prints_only_the_steps_that_apply(make_feed, tmp_path):
    shutil.unpack_archive(ROOT / "tests/releases/0.6.0/stored.tar.xz", tmp_path / "stored")
    plain = steps(tmp_path / "stored/feed")
    shutil.rmtree(tmp_path / "stored")
    options = "--encrypted", "--publisher", "ticks", "--send-to", "127.0.0.1:7701"
    feed = make_feed(*options, start=False)
    rich = steps(feed.servers[0].config)
    assert "Take a backup" in plain and "Take a backup" in rich
    assert "--multiplier" in plain and "--multiplier" not in rich
    for words in "relay at or beyond 127.0.0.1:7701", "seats list", "Have ticks send":
        assert words in rich and words not in plain

    assert "Confirm each portfolio" not in steps(feed.terminal_config)
    (tmp_path / "config/kestrel/layouts").mkdir(parents=True)
    (tmp_path / "config/kestrel/layouts/broker.toml").touch()
    assert "Confirm each portfolio" in steps(feed.terminal_config)
    assert kestrel("upgrade", check=False).returncode == 2
