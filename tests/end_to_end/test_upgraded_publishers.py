"""Up to 0.4.0 the servers' settings listed the publishers. An upgrade enters them in the log.

In the sample, `quotes` has some rights and has missed its deadline, and `desk` is at batch 2 of "day".
`removed` and `forgotten` were revoked after the backup, by an edit that s3 has missed.
"""

import json
import re
import shutil
import signal

import pytest
import redis

from harness import ROOT, Feed, kestrel, wait_until
from publisher_rig import admits, client, listed, publisher, silent_on_air
from server_rig import send_batch


@pytest.fixture
def feed(tmp_path):
    shutil.unpack_archive(ROOT / "tests" / "releases" / "0.4.0" / "publishers.tar.xz", tmp_path / "sample")
    feed = Feed(tmp_path / "sample" / "feed")
    yield feed
    feed.kill()
    shutil.rmtree(tmp_path / "sample")


def without_publishers(settings):
    return re.sub(r"(?ms)^forgotten_publishers[^\n]*|^\[\[publishers\]\].*", "", settings)


def problems(server):
    return " ".join(server.status().get("problems", []))


def test_an_upgrade_waits_for_one_list_and_keeps_rights_receipts_revocations_and_silence(feed):
    first, _, stale = feed.servers
    for server in feed.servers:
        server.start()
    # The first two are a majority, so they need not wait for a list that they have not heard of.
    wait_until(lambda: "[[publishers]]" in problems(first), "the difference to be named")
    stale.config.write_text(first.config.read_text().replace('name = "s1"', 'name = "s3"', 1))
    stale.signal(signal.SIGHUP)
    feed.wait_until_healthy()

    assert silent_on_air(feed) == ["desk", "quotes", "removed"]
    assert not any(admits(feed, stale, name) for name in ("removed", "forgotten"))
    publishers = listed(feed)
    assert (list(publishers), publishers["desk"]["occasional"]) == (["desk", "quotes", "removed"], False)
    assert publishers["quotes"]["silence_deadline_ms"] == 5000
    with pytest.raises(redis.ResponseError, match="may not change the field"):
        client(feed, stale, "quotes").hset("K0001", "ask", 1)
    receipt = json.loads((feed.folder.parent / "receipt.json").read_text())
    assert send_batch(client(feed, stale, "desk"), "day", 2, "K0001", 2) == receipt
    send_batch(client(feed, stale, "desk"), "day", 3, "K0001", 3)

    publisher(feed, "set", "desk", "--occasional")
    publisher(feed, "set", "quotes", "--key-prefixes", "X")
    assert silent_on_air(feed) == ["quotes", "removed"], "what it wrote before the upgrade is still frozen"
    publisher(feed, "set", "quotes", "--occasional", "--key-prefixes", "K0")
    wait_until(lambda: "delete [[publishers]]" in problems(first), "the advice")
    for server in feed.servers:
        server.config.write_text(without_publishers(server.config.read_text()))
    feed.kill()
    feed.start()
    client(feed, stale, "quotes").hset("K0001", "bid", 1)
    assert silent_on_air(feed) == ["removed"]
    refusal = publisher(
        feed, "add", "again", "--credential-file", feed.folder / "forgotten.credential", check=False
    )
    assert "has been revoked" in refusal.stderr


def test_a_backup_restored_on_old_settings_revives_nothing_that_the_disk_knows_to_be_revoked(feed):
    stale = feed.servers[2]
    said = feed.restore(feed.folder.parent / "feed.backup", "--publishers", "desk,quotes,removed", on=stale)
    assert "stay good: desk, quotes\n" in said and "need new ones: forgotten, removed\n" in said
    for server in feed.servers:
        server.kill()
        server.config.write_text(without_publishers(server.config.read_text()))
    feed.start()
    assert [admits(feed, stale, name) for name in ("desk", "removed", "forgotten")] == [True, False, False]


def restore_of_quotes(feed):
    """Gives the command, for settings that no longer list any publisher."""
    for server in feed.servers:
        server.config.write_text(without_publishers(server.config.read_text()))
    backup, credential = feed.folder.parent / "feed.backup", feed.folder / "quotes.credential"
    return "restore", "--config", feed.servers[0].config, backup, "--publishers", f"quotes={credential}"


def test_an_old_backup_takes_a_deadline_from_the_one_disk_that_knows_it(feed):
    feed.servers[2].config.write_text(feed.servers[0].config.read_text().replace('"s1"', '"s3"', 1))
    known = listed(feed.start())["quotes"]["silence_deadline_ms"]
    feed.kill()
    for server in feed.servers[:2]:
        shutil.rmtree(server.data)
    restore = restore_of_quotes(feed)
    feed.start_around(feed.servers[0])
    kestrel(*restore, "--clear-air")
    assert listed(feed.start())["quotes"]["silence_deadline_ms"] == known < 30_000


def test_a_restore_asks_for_a_deadline_that_nothing_knows(feed):
    for server in feed.servers:
        shutil.rmtree(server.data)
    restore = *restore_of_quotes(feed), "--clear-air"
    feed.start_around(feed.servers[0])
    for options, words in [
        ((), "--deadlines quotes="),
        (("--deadlines", "desk=default"), "--deadlines quotes="),
        (("--deadlines", "quotes=3s"), "found '3s'"),
        (("--deadlines", "quotes=99"), "found '99'"),
        (("--deadlines", "quotes"), "found ''"),
    ]:
        refused = kestrel(*restore, *options, check=False)
        assert refused.returncode == 1 and words in refused.stderr
    kestrel(*restore, "--deadlines", "quotes=3000")
    assert listed(feed.start())["quotes"]["silence_deadline_ms"] == 3000
