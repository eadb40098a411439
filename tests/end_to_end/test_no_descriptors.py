"""A server that has run out of descriptors. The sanitizers need their own, so this runs without them."""

import os
import resource

from harness import kestrel, wait_until
from test_crowded_ports import crowd


def descriptors_of(server):
    return len(os.listdir(f"/proc/{server.process.pid}/fd"))


def test_every_port_listens_again_after_the_descriptors_have_run_out(make_feed):
    feed = make_feed()
    (server,) = feed.servers
    usual = resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE)
    few = descriptors_of(server) + 20
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (few, usual[1]))
    with crowd(server, "publishers", 100):
        wait_until(lambda: descriptors_of(server) >= few - 1, "the last descriptor to be taken")
        with crowd(server, "peers", 5), crowd(server, "supervisor", 5), crowd(server, "status", 5):
            assert not feed.healthy()
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, usual)
    feed.wait_until_healthy()
    kestrel("members", server.config)
    assert server.status()["ready"] and server.redis().hset("K0001", "volume", 1) == 0
