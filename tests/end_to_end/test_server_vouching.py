"""A server answers only for what the others can confirm."""

import os
import signal

import pytest
import redis

from harness import wait_until
from server_rig import edit_settings, etcd_of, standbys


def test_air_that_only_its_sender_hears_is_never_acknowledged(make_feed):
    def refused_as_unheard():
        try:
            feed.servers[0].redis().hset("K0001", "volume", 1)
        except redis.RedisError as error:
            return "no monitor hears the air" in str(error)
        pytest.fail("an update that no other server heard was acknowledged")

    feed = make_feed(servers=3, start=False)
    for server in feed.servers:
        itself = f'"127.0.0.1:{server.port}"'
        edit_settings(
            server, r"^group = .*", f"destinations = [{itself}]\nmonitor = {{ address = {itself} }}"
        )
        server.start()
    wait_until(refused_as_unheard, "a refusal")


def test_a_server_cut_from_the_log_reads_nothing_from_its_memory(make_feed):
    feed = make_feed(servers=3)
    cut_off, other = standbys(feed)
    os.kill(etcd_of(cut_off), signal.SIGSTOP)

    def acknowledged():
        try:
            return other.redis().hset("K0001", "volume", 7) == 0
        except redis.RedisError:
            return False

    wait_until(acknowledged, "the others to carry on")
    with pytest.raises(redis.ResponseError):
        cut_off.redis().hget("K0001", "volume")
