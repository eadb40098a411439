"""Servers come back with current, old, empty and damaged checkpoints, and lose nothing."""

import re
import shutil
import signal

import pytest
import redis

from harness import wait_until
from server_rig import Publisher, checkpoint_every_second, edit_settings, standbys


@pytest.fixture(scope="module")
def three_servers(make_module_feed):
    feed = make_module_feed(servers=3, start=False)
    checkpoint_every_second(feed)
    return feed


@pytest.fixture
def cluster(three_servers):
    return three_servers.start()


@pytest.fixture
def publisher(cluster, request):
    running = Publisher([cluster.broadcaster(), *standbys(cluster)], request.node.name[-40:])
    running.advance()
    yield running
    running.stop()


def damage_checkpoints(server):
    for file in (server.data / "checkpoints").iterdir():
        file.write_bytes(file.read_bytes()[:-9] + b"corrupted")


@pytest.mark.parametrize("harm", [damage_checkpoints, lambda server: shutil.rmtree(server.data)])
def test_a_server_without_a_good_checkpoint_fetches_one(cluster, publisher, harm):
    victim = standbys(cluster)[0]
    victim.kill()
    victim.log.write_text("")
    harm(victim)
    publisher.advance()
    cluster.start()
    assert "fetching a checkpoint" in victim.log.read_text()
    publisher.check(victim)


def test_a_standby_paused_until_the_log_is_trimmed_past_it_catches_up(cluster, publisher):
    sleeper, other = standbys(cluster)
    sleeper.log.write_text("")
    sleeper.signal(signal.SIGSTOP)
    try:
        version = other.status()["version"]
        wait_until(
            lambda: any(
                s.status()["log"]["trimmed"] > version + 100 for s in cluster.servers if s != sleeper
            ),
            "the log to be trimmed",
        )
    finally:
        sleeper.signal(signal.SIGCONT)
    wait_until(lambda: sleeper.status().get("version", 0) > version + 100, "the sleeper to catch up")
    cluster.wait_until_healthy()
    publisher.advance()
    publisher.check(sleeper)


def test_the_whole_cluster_restarts_with_its_data_and_the_right_time(cluster, publisher):
    version = cluster.broadcaster().status()["version"]
    wait_until(lambda: all(s.status()["checkpoint"] > version for s in cluster.servers), "checkpoints")
    cluster.kill()
    cluster.start()
    publisher.advance()
    publisher.check(cluster.servers[0])
    assert abs(cluster.broadcaster().status()["wall_ahead_of_feed_s"]) < 1


def test_without_a_majority_writes_and_reads_are_refused(cluster):
    survivor, others = cluster.broadcaster(), standbys(cluster)
    for server in others:
        server.kill()
    wait_until(lambda: survivor.status()["broadcaster"] is None, "the broadcast to end")
    for command, error in (("HSET K0001 volume -7", "REFUSED"), ("HGET K0001 volume", "TRYAGAIN")):
        with pytest.raises(redis.ResponseError, match=error):
            survivor.redis().execute_command(*command.split())
    cluster.start()
    assert survivor.redis().hget("K0001", "volume") == "100"


def test_a_lone_server_restarts(make_feed):
    feed = make_feed()
    writer = Publisher(feed.servers)
    writer.advance()
    feed.kill()
    feed.start()
    writer.advance()
    writer.check(feed.servers[0])


def test_servers_with_tls_forward_batches_and_transfer_checkpoints(make_feed):
    feed = make_feed("--tls", servers=3, start=False)
    shutil.rmtree(feed.servers[2].data / "checkpoints")
    feed.start()
    for server in feed.servers:
        client = server.redis(ssl=True, ssl_ca_certs=next(server.bundle.glob("tls/authority*")))
        assert client.hset(server.name, "volume", 1) == 1


def test_a_server_that_replays_more_than_an_interval_writes_a_checkpoint_on_the_way(make_feed):
    """Otherwise one that keeps restarting has ever more to replay."""
    feed = make_feed(servers=3, start=False)
    victim, other, _ = feed.servers
    for server in feed.servers:
        interval_s = 5 if server is victim else 3600
        edit_settings(server, r"^name =", f"checkpoint_interval_s = {interval_s}\nname =")

    def first_checkpoint():
        found = wait_until(lambda: re.search(r"checkpoint at version (\d+)", victim.log.read_text()))
        return int(found[1])

    feed.start()
    first_checkpoint()
    victim.kill()
    victim.log.write_text("")
    # Versions come every 100 ms on this link, so the log then holds over 7 s that the victim lacks.
    restarted_at = other.status()["version"] + 70
    wait_until(lambda: other.status().get("version", 0) >= restarted_at, "seven seconds of versions")
    feed.start()
    assert first_checkpoint() < restarted_at
