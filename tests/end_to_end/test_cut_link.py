"""Two of three servers cannot reach each other, and both reach the third."""

import functools
import os
import subprocess
import threading
import time

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import Publisher, etcd_of, members
from test_links import set_air

HOSTS = [f"192.0.2.{number}" for number in (1, 2, 3)]
# Well past the 5 s after which a member that cannot write is replaced.
CUT_S = 12


def ip(commands, *wrapper):
    subprocess.run([*wrapper, "ip", "-batch", "-"], input=commands.replace("; ", "\n"), text=True, check=True)


class Machine:
    """A network namespace on the test's bridge."""

    def __init__(self, host):
        self.host = host
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        namespace = f"/proc/{self._holder.pid}/ns/net"
        wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/thread-self/ns/net"))
        self.wrapper = ("nsenter", f"--net={namespace}")
        port = f"port{self._holder.pid}"
        ip(f"link add {port} up master switch type veth peer eth0 netns {self._holder.pid}")
        ip(f"link set lo up; link set eth0 up; address add {host}/24 dev eth0", *self.wrapper)

    def lose_all_to(self, other):
        ip(f"neighbour replace {other.host} lladdr 02:00:00:00:00:99 dev eth0", *self.wrapper)

    def repair(self):
        ip("neighbour flush dev eth0 nud permanent", *self.wrapper)

    def close(self):
        self._holder.communicate()


@pytest.fixture
def machines():
    ip("link add switch up type bridge mcast_snooping 0; address add 192.0.2.254/24 dev switch")
    made = {host: Machine(host) for host in HOSTS}
    yield made
    for machine in made.values():
        machine.close()
    ip("link delete switch")


def start_feed(make_feed, machines, *air, healthy=True):
    feed = make_feed("--hosts", ",".join(HOSTS), "--interface", "eth0", servers=3, start=False)
    set_air(feed, *air)
    access = {"ssl": True, "ssl_ca_certs": feed.folder / "authority.pem"}
    access["password"] = (feed.folder / "publisher.credential").read_text().strip()
    for server in feed.servers:
        server.redis = functools.partial(server.redis, **access)
        server.start(*machines[server.host].wrapper)
    return feed.start() if healthy else feed


def write_bulk(server, stopping):
    """Enough to fill the leader's connection to a member that has gone quiet."""
    while not stopping.wait(0.05):
        try:
            server.redis().hset("BULK", "name", os.urandom(1500).hex())
        except redis.RedisError:
            pass


@pytest.mark.parametrize("restarts", [False, True], ids=["runs on", "restarts"])
def test_the_two_that_can_write_go_on_undisturbed(make_feed, machines, restarts):
    feed = start_feed(make_feed, machines)
    name = wait_until(
        lambda: next((each["name"] for each in members(feed.servers[0])["members"] if each["leads"]), None)
    )
    leader, third, cut_off = sorted(feed.servers, key=lambda server: server.name != name)
    kestrel("handover", leader.config, "--to", leader.name)
    majority = {server: etcd_of(server) for server in (leader, third)}
    publisher, stopping = Publisher(list(majority)), threading.Event()
    threading.Thread(target=write_bulk, args=(leader, stopping), daemon=True).start()
    try:
        machines[leader.host].lose_all_to(machines[cut_off.host])
        machines[cut_off.host].lose_all_to(machines[leader.host])
        if restarts:
            cut_off.kill()
            cut_off.start(*machines[cut_off.host].wrapper)
        repair_at = time.monotonic() + CUT_S
        while time.monotonic() < repair_at:
            publisher.advance()
            if "learner" in [each["seat"] for each in members(third)["members"]]:
                leaders = [each["name"] for each in members(third)["members"] if each["leads"]]
                assert third.name in leaders, "a learner that nobody can feed"
    finally:
        stopping.set()
    for machine in machines.values():
        machine.repair()
    wait_until(lambda: all(each["writes"] for each in members(third)["members"]), "three voters")
    publisher.advance()
    assert majority == {server: etcd_of(server) for server in majority}
    publisher.check(feed.start().servers[feed.servers.index(cut_off)])
