"""A disk that cannot say what it promised must not pass for a sound one."""

import shutil

from harness import kestrel, wait_until
from server_rig import members


def test_a_damaged_promise_counts_as_a_missing_log(make_feed):
    feed = make_feed(servers=3)
    forgetful, emptied, sound = feed.servers
    wait_until(lambda: [each["seat"] for each in members(sound)["members"]] == ["voter"] * 3)
    feed.kill()
    promise = forgetful.data / "log" / "promise"
    promise.write_bytes(promise.read_bytes()[:-1])
    shutil.rmtree(emptied.data / "log")
    for server in feed.servers:
        server.start()
    wait_until(lambda: feed.healthy() or "s1 and s2 have lost their logs" in sound.log.read_text())
    assert not feed.healthy()


def test_a_damaged_promise_does_not_hide_a_restore(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    feed.redis().hset("K0001", "bid", "2.00")
    feed.kill()
    promise = first.data / "log" / "promise"
    promise.write_bytes(promise.read_bytes()[:-1])
    for other in feed.servers[1:]:
        shutil.rmtree(other.data)
    kestrel("restore", "--config", first.config, tmp_path / "backup", "--confirm-off", "s2,s3")
    assert feed.start().redis().hget("K0001", "bid") == "1.00"
