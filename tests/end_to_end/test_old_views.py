"""A server whose settings are not the feed's decides nothing by them."""

import pytest
import redis

from harness import wait_until
from server_rig import edit_settings, standbys
from test_publisher_access import client, reload, remove


def refusal(writer, *command):
    try:
        writer.execute_command(*command)
    except redis.ResponseError as error:
        return str(error)
    return ""


def test_narrower_rights_bind_a_server_that_missed_them(make_feed):
    feed = make_feed("--publisher", "vendor", servers=3)
    missed = standbys(feed)[0]
    writer = client(feed, missed, "vendor")
    assert writer.hset("new", "ask", 1) == 1
    for server in feed.servers:
        if server is not missed:
            edit_settings(server, r'^name = "vendor"', 'name = "vendor"\nfields = ["bid"]')
            reload(server)
    wait_until(
        lambda: "may not change the field" in refusal(writer, "HSET", "new", "ask", 1), "the new rights"
    )
    assert "may not delete" in refusal(writer, "DEL", "new")
    assert writer.hset("new", "bid", 1) == 1


def test_a_feed_that_has_lost_its_last_publisher_is_still_closed_after_a_restart(make_feed):
    feed = make_feed("--publisher", "gone")
    server = feed.servers[0]
    client(feed, server, "gone").hset("K0001", "bid", 1)
    remove(feed.servers, "gone")
    server.stop()
    feed.start()
    with pytest.raises(redis.AuthenticationError):
        server.redis().hset("K0001", "bid", 2)
