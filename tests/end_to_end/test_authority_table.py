"""Each command that begins a history, from each release's state, with each set of servers that remember more.

After the upgrade the feed closes, revokes a credential, is encrypted, cuts a seat off and changes its key.
"""

import re
import shutil
import signal

import pytest
import redis

from harness import ROOT, Feed, wait_until
from rig.feed import serial_of
from publisher_rig import admits, publisher
from rig.programs import kestrel
from terminal_daemon import Daemon
from test_new_histories import assert_encrypted, lose, rebuilding, start
from test_seats import await_reading, seats, write_list

REMEMBERING = {
    "restore": ["the feed", "this server", "another server", "nobody"],
    "recover": ["this server", "nobody"],
    "survive": ["this server", "nobody"],
    "create": ["this server", "nobody"],
}


@pytest.fixture
def feeds():
    """Those that are added end with the test."""
    yield (added := [])
    for feed in added:
        feed.kill()
        shutil.rmtree(feed.folder)


def unpack(release, sample, folder, feeds):
    shutil.unpack_archive(ROOT / "tests" / "releases" / release / f"{sample}.tar.xz", folder)
    feeds.append(Feed(folder / "feed"))
    return feeds[-1]


def change_all_authority(feed, folder):
    for name in ("kept", "gone"):
        publisher(feed, "add", name)
    publisher(feed, "remove", "gone")
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", folder / "signing.key")
    for server in feed.servers:
        shutil.copy(folder / "signing.key", server.bundle)
        server.process.send_signal(signal.SIGHUP)
    serial = serial_of(folder / "signing.key")
    wait_until(
        lambda: all(each.status()["air"]["key_serial"] == serial for each in feed.servers), "the new key"
    )
    feed.wait_until_healthy()
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    for packages in ({1: "*", 2: "*"}, {1: "*"}):
        seats(feed, "apply", write_list(folder, packages))
    seats(feed, "encrypt", "--no-wait")
    version = feed.broadcaster().status()["version"]
    wait_until(lambda: all(each.status()["version"] > version for each in feed.servers), "every server")


def disaster(verb, remembering, feed, folder):
    """Gives the command that follows it, on the last server."""
    *others, last = feed.servers
    if remembering != "the feed":
        feed.kill()
        lose(*feed.servers[1:] if remembering == "another server" else others)
    if remembering == "nobody":
        lose(last)
        if verb in ("recover", "survive"):
            (folder / "old").rename(last.data)
    command = verb, "--config", last.config
    if verb == "create":
        return *rebuilding(folder, feed.folder / "root.key"), "--servers", 1, "--rate", 2_000_000
    if verb == "survive":
        start(last)
        return *command, "--confirm-off", "s1,s2"
    feed.start_around(last)
    if verb == "restore":
        return *command, folder / "feed.backup"
    return *command, *re.search(r"--accept-loss-after \d+", kestrel(*command, check=False).stdout)[0].split()


@pytest.mark.parametrize(
    "verb, remembering", [(verb, who) for verb in REMEMBERING for who in REMEMBERING[verb]]
)
@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_no_authority_goes_back(feeds, tmp_path, release, verb, remembering):
    is_lone = verb == "restore" and remembering != "another server"
    old = feed = unpack(release, "stored" if is_lone else "cluster", tmp_path, feeds)
    for server in feed.servers if verb == "survive" else []:
        sites = iter("AAB")
        sited = re.sub(
            r"(?m)^\[\[servers\]\]", lambda at: f'{at[0]}\nsite = "{next(sites)}"', server.config.read_text()
        )
        server.config.write_text(sited)
    shutil.copytree(feed.servers[-1].data, tmp_path / "old")
    if not is_lone:  # That sample has no backup.
        shutil.copy(max((tmp_path / "old/checkpoints").iterdir()), tmp_path / "feed.backup")
    change_all_authority(feed.start(), tmp_path)

    command = disaster(verb, remembering, feed, tmp_path)
    refusal = kestrel(*command, check=False).stderr
    assert "--seats" in refusal
    if remembering == "nobody":
        assert "--encrypted" in refusal and "anybody may publish" in refusal
        kept, word = "", ["--encrypted", "--seats", write_list(tmp_path, {1: "*", 2: ""})]
    else:
        kept, word = "kept,gone", ["--seats", write_list(tmp_path, {1: "*"}), "--confirm-numbers"]
    kestrel(*command, *word, *(["--publisher", "new"] if verb == "create" else ["--publishers", kept]))
    if verb == "create":
        feeds.append(feed := Feed(tmp_path / "rebuilt"))
    if verb == "survive":
        start(*feed.servers[:2])
        kestrel("reunite", feed.servers[2].config, "--publishers", kept)

    server = feed.start().servers[0]
    assert server.status()["air"]["key_serial"] >= 2
    assert_encrypted(feed, tmp_path)
    assert "would work again: 2." in seats(feed, "apply", write_list(tmp_path, {2: "*"}), check=False).stderr
    with pytest.raises(redis.AuthenticationError):
        server.redis().hset("NEW", "volume", 1)
    assert not admits(old, server, "gone")
    if kept:
        again = "add", "again", "--credential-file", old.folder / "gone.credential"
        assert "has been revoked" in publisher(feed, *again, check=False).stderr


def test_the_seats_and_files_of_release_0_5_0_go_on(feeds, tmp_path):
    """Seat 2 has lost all, and seat 3 a channel. Only s1's checkpoint has that, so the others replay it."""
    feed = unpack("0.5.0", "seats", tmp_path, feeds).start()
    seats(feed, "apply", write_list(tmp_path, {1: "*", 3: "rest", 5: "*"}))
    for seat, expected in {
        1: [100, 20000, 30000],
        2: "not_entitled",
        3: [100, "not_entitled", 30000],
    }.items():
        kestrel("handover", "--config", feed.servers[0].config, "--to", f"s{seat}")
        with Daemon(feed, tmp_path / f"state{seat}", tmp_path / f"{seat}/terminal.toml") as daemon:
            await_reading(daemon, expected)
