"""The smaller of two sites goes on alone, and later takes the other back."""

import shutil
import time

import pytest
import redis

from harness import kestrel, wait_until
from publisher_rig import TWO_PUBLISHERS, credential
from rig import programs
from server_rig import Publisher, edit_settings, members
from test_old_disks import copy


@pytest.fixture
def two_sites(quiet_disk, make_feed):
    def make(sites, *options):
        feed = make_feed("--sites", ",".join(sites), *options, servers=len(sites), place=quiet_disk)
        feed.wait_until_healthy()
        return feed, feed.servers[: sites.count("A")], feed.servers[sites.count("A") :]

    return make


def survive(survivor, lost, *words, **options):
    return kestrel(
        "survive", survivor.config, "--confirm-off", ",".join(s.name for s in lost), *words, **options
    )


def write_until(event, servers, name):
    writer = Publisher(servers, name)
    writer.advance()
    event()
    writer.stop()
    return writer


def kill(servers):
    for server in servers:
        server.kill()


def start(servers):
    for server in servers:
        server.start()
    wait_until(lambda: all(server.status() for server in servers), "their start")


def assert_holds(server, *writers):
    for writer in writers:
        sequences = range(1, len(writer.replies) + 1)
        reads = server.redis().pipeline(transaction=False)
        for sequence in sequences:
            reads.hget(writer.key(sequence), "volume")
        assert reads.execute() == [str(sequence) for sequence in sequences]


@pytest.mark.parametrize("sites", ["AAB", "AAABB"])
def test_no_acknowledged_write_is_lost_on_the_way_to_one_site_and_back(two_sites, sites):
    feed, lost, left = two_sites(sites)
    assert "is running" in survive(left[-1], lost, check=False).stderr
    assert "smaller of two" in survive(lost[0], left, check=False).stderr
    assert "where `kestrel survive` was run" in kestrel("reunite", left[0].config, check=False).stderr
    before = write_until(lambda: kill(lost), lost, "before")
    assert "--confirm-off s1,s2" in survive(left[-1], lost[:1], check=False).stderr
    assert "only if the other site acknowledged them alone" in survive(left[-1], lost).stdout
    status = kestrel("status", left[0].config, check=False)
    assert status.returncode != 0 and "Only site B holds" in status.stdout
    assert "goes on already" in survive(left[-1], lost, check=False).stderr

    def reunite():
        shutil.rmtree(lost[0].data)
        start(lost)
        assert "s2 gives up its own history" in kestrel("reunite", left[0].config).stdout

    alone = write_until(reunite, left, "alone")
    feed.wait_until_healthy()
    assert_holds(lost[0], before, alone)


def test_the_log_is_not_trimmed_past_the_second_sites_checkpoint(quiet_disk, make_feed):
    feed = make_feed("--sites", "A,A,B", servers=3, place=quiet_disk, start=False)
    *lost, survivor = feed.servers
    for server, interval in zip(feed.servers, (1, 1, 600)):
        edit_settings(server, r"^name =", f"checkpoint_interval_s = {interval}\nname =")
    feed.start()
    kestrel("handover", lost[0].config, "--to", lost[0].name)
    checkpoints = set()

    def lose_after_many_checkpoints():
        wait_until(lambda: checkpoints.add(lost[0].status().get("checkpoint")) or len(checkpoints) > 6)
        assert "checkpoint at version" not in survivor.log.read_text(), "a trim has forced a checkpoint"
        kill(lost)

    before = write_until(lose_after_many_checkpoints, lost, "before")
    survive(survivor, lost)
    assert_holds(survivor, before)


def test_a_survivor_that_restarts_waits_for_the_operator(two_sites):
    feed, lost, (survivor,) = two_sites("AAB")
    lost[1].kill()
    wait_until(lambda: members(survivor)["members"][1]["seat"] == "none", "its removal")
    before = write_until(lost[0].kill, lost[:1], "before")
    said = survive(survivor, lost).stdout
    assert "No acknowledged update is lost" in said and "restarted" not in said
    alone = write_until(survivor.kill, [survivor], "alone")
    start([survivor])
    time.sleep(2)
    assert "waiting for s1, s2 to answer" in kestrel("members", survivor.config, check=False).stdout
    said = survive(survivor, lost).stdout
    assert "No acknowledged update is lost" not in said
    assert "only the first run could tell" in said and "only if its disk is no old copy" in said
    assert_holds(survivor, before, alone)
    assert alone.key(1) in kestrel("read", "--config", feed.terminal_config, alone.key(1)).stdout
    survivor.kill()
    start(feed.servers)
    wait_until(lambda: "two histories" in kestrel("members", survivor.config, check=False).stdout, "the wait")
    kestrel("reunite", survivor.config)
    feed.wait_until_healthy()
    assert_holds(lost[0], before, alone)


def test_a_survivor_keeps_only_the_publishers_that_are_named(two_sites):
    feed, lost, (survivor,) = two_sites("AAB", "--tls", *TWO_PUBLISHERS)
    kill(lost)
    assert "--publishers gone,kept" in survive(survivor, lost, check=False).stderr
    assert "kestrel survive" not in kestrel("members", survivor.config, check=False).stdout
    survive(survivor, lost, "--publishers", "kept")
    tls = {"ssl": True, "ssl_ca_certs": feed.folder / "authority.pem"}
    assert survivor.redis(username="kept", password=credential(feed, "kept"), **tls).ping()
    with pytest.raises(redis.RedisError, match="WRONGPASS|invalid username-password"):
        survivor.redis(username="gone", password=credential(feed, "gone"), **tls).ping()


def test_a_reunion_does_not_pass_over_the_loss_of_the_survivors_log(two_sites):
    _, lost, (survivor,) = two_sites("AAB")
    kill(lost)
    survive(survivor, lost)
    start(lost)
    for database in (survivor.data / "log").glob("**/snap/db"):
        database.unlink()
    assert "no sound log" in kestrel("reunite", survivor.config, check=False).stderr


def test_a_feed_that_was_once_restored_is_not_reunited_without_a_survival(two_sites, tmp_path):
    feed, lost, (stale,) = two_sites("AAB")
    for verb in ("backup", "restore"):
        kestrel(verb, "--config", stale.config, tmp_path / "backup")
    feed.wait_until_healthy()
    stale.kill()
    kill(lost)
    for server in lost:
        shutil.rmtree(server.data)
    start(feed.servers)
    wait_until(lambda: "lost their logs" in str(members(stale)), "the double loss")
    assert "where `kestrel survive` was run" in kestrel("reunite", stale.config, check=False).stderr


def test_a_reunion_from_a_permit_that_the_others_may_have_spent_is_not_taken_for_whole(make_feed, tmp_path):
    root = make_feed(start=False).folder / "root.key"
    feed = make_feed("--sites", "A,A,B", "--root", root, servers=3, start=False)
    *lost, stale = feed.servers
    copy(stale.data, tmp_path / "permit")
    feed.start().redis().hset("K0001", "bid", "2.00")
    feed.kill()
    copy(tmp_path / "permit", stale.data)
    for server in lost:
        shutil.rmtree(server.data)
    start(feed.servers)
    wait_until(lambda: "lost their logs" in str(members(stale)), "the double loss")
    refused = programs.kestrel("reunite", stale.config, check=False)
    assert refused.returncode == 1 and "--clear-air" in refused.stderr
    assert "s1 has no sound log, so later updates may be lost" in refused.stdout
    kestrel("reunite", stale.config)
    feed.wait_until_healthy()


def test_nor_is_one_beside_an_empty_disk_and_an_earlier_history(make_feed, tmp_path):
    first = make_feed("--sites", "A,A,B", servers=3)
    first.kill()
    feed = make_feed("--sites", "A,A,B", "--root", first.folder / "root.key", servers=3, start=False)
    emptied, earlier, stale = feed.servers
    copy(stale.data, tmp_path / "permit")
    feed.start().redis().hset("K0001", "bid", "2.00")
    feed.kill()
    copy(tmp_path / "permit", stale.data)
    copy(first.servers[1].data, earlier.data)
    shutil.rmtree(emptied.data)
    start(feed.servers)
    wait_until(lambda: "two histories" in str(members(stale)), "the question")
    refused = programs.kestrel("reunite", stale.config, check=False)
    assert refused.returncode == 1 and "later updates may be lost" in refused.stdout


def test_a_reunion_beside_a_survivors_empty_disk_asks_who_may_publish(two_sites):
    feed, lost, (emptied, kept) = two_sites("AAABB", *TWO_PUBLISHERS)
    kill(lost)
    survive(kept, lost, "--publishers", "kept,gone")
    feed.kill()
    for server in (*lost, emptied):
        shutil.rmtree(server.data)
    start(feed.servers)
    wait_until(lambda: "lost their logs" in members(kept)["members"][-1]["state"], "its disk")
    refused = kestrel("reunite", kept.config, check=False)
    assert "s4 has no sound log" in refused.stdout and "--publishers" in refused.stderr
    assert "need new ones: gone" in kestrel("reunite", kept.config, "--publishers", "kept").stdout
    feed.wait_until_healthy()
