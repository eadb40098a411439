"""A feed's publishers, as tests log in as them and change them."""

import json
import re
import time

import pytest
import redis

from harness import DEADLINE_S, kestrel

TWO_PUBLISHERS = ("--publisher", "kept", "--publisher", "gone")


def credential(feed, name):
    return (feed.folder / f"{name}.credential").read_text().strip()


def client(feed, server, name, secret=None):
    return server.redis(username=name, password=secret or credential(feed, name))


def admits(feed, server, name, secret=None, at_once=False):
    """Give `at_once` unless a server has just been stopped, paused or started."""

    def ping():
        """A server that cannot catch up gives no verdict on a credential that it does not know."""
        deadline = time.monotonic() + DEADLINE_S
        while True:
            try:
                return client(feed, server, name, secret).ping()
            except redis.ResponseError as error:
                if at_once or "cannot vouch" not in str(error) or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    try:
        return ping()
    except redis.RedisError as error:
        refused = "WRONGPASS|invalid username-password"
        if not re.search(refused, str(error)):
            # A login that comes just before a revocation is cut off, and the next is refused.
            assert re.search("closed by server|reset by peer|Broken pipe", str(error))
            with pytest.raises(redis.RedisError, match=refused):
                ping()
        return False


def publisher(feed, *words, check=True):
    """Runs `kestrel publisher`."""
    return kestrel("publisher", *words, "--config", feed.servers[0].config, check=check)


def listed(feed):
    return {each["name"]: each for each in json.loads(publisher(feed, "list", "--json").stdout)}


def silent_on_air(feed, key="K0001"):
    answer = kestrel("read", key, "--json", "--config", feed.terminal_config).stdout
    return json.loads(answer)["silent_publishers"]
