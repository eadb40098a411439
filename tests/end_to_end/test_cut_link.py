"""Two of three servers cannot reach each other, and both reach the third."""

import contextlib
import functools
import http.client
import os
import shutil
import subprocess
import threading
import time

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import Publisher, answered, etcd_of, members
from test_links import set_air

HOSTS = [f"192.0.2.{number}" for number in (1, 2, 3)]
# Well past the 5 s after which a member that cannot write is replaced, and the 30 s of a silent voter.
CUT_S = 40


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
    feed = make_feed(
        "--hosts", ",".join(HOSTS), "--interface", "eth0", "--no-witness", servers=3, start=False
    )
    set_air(feed, *air)
    access = {"ssl": True, "ssl_ca_certs": feed.folder / "authority.pem"}
    access["password"] = (feed.folder / "publisher.credential").read_text().strip()
    for server in feed.servers:
        server.redis = functools.partial(server.redis, **access)
        server.start(*machines[server.host].wrapper)
    return feed.start() if healthy else feed


def write_bulk(server, stopping, key="BULK"):
    """Enough to fill the leader's connection to a member that has gone quiet."""
    while not stopping.wait(0.05):
        try:
            server.redis().hset(key, "name", os.urandom(1500).hex())
        except redis.RedisError:
            pass


def has_caught_up(learner, leader):
    return any(
        each["name"] == learner.name and each["seat"] == "voter" for each in members(leader)["members"]
    )


def test_a_learner_catches_up_under_a_leader_that_it_can_reach(make_feed, machines):
    feed = start_feed(make_feed, machines)
    name = wait_until(
        lambda: next((each["name"] for each in members(feed.servers[0])["members"] if each["leads"]), None)
    )
    leader, other, learner = sorted(feed.servers, key=lambda server: server.name != name)
    kestrel("handover", leader.config, "--to", leader.name)
    learner.kill()
    shutil.rmtree(learner.data)
    wait_until(lambda: not has_caught_up(learner, leader), "the loss of its vote")
    machines[other.host].lose_all_to(machines[learner.host])
    machines[learner.host].lose_all_to(machines[other.host])
    answered(lambda: leader.redis().hset("K0001", "volume", 7) == 0)
    learner.start(*machines[learner.host].wrapper)
    wait_until(lambda: has_caught_up(learner, leader), "the learner to catch up")
    assert answered(lambda: learner.redis().hget("K0001", "volume")) == "7"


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
                wait_until(lambda: has_caught_up(cut_off, third), "the learner to catch up")
    finally:
        stopping.set()
    for machine in machines.values():
        machine.repair()
    wait_until(lambda: all(each["writes"] for each in members(third)["members"]), "three voters")
    publisher.advance()
    assert majority == {server: etcd_of(server) for server in majority}
    publisher.check(feed.start().servers[feed.servers.index(cut_off)])


def test_a_server_that_cannot_reach_the_broadcaster_is_not_ready(make_feed, machines):
    feed = start_feed(make_feed, machines)
    leaders = wait_until(
        lambda: [each["name"] for each in members(feed.servers[0])["members"] if each["leads"]]
    )
    sender, cut_off = (server for server in feed.servers if server.name != leaders[0])
    kestrel("handover", sender.config, "--to", sender.name)
    machines[sender.host].lose_all_to(machines[cut_off.host])
    machines[cut_off.host].lose_all_to(machines[sender.host])

    def is_ready():
        with contextlib.closing(http.client.HTTPConnection(cut_off.host, cut_off.port + 1)) as link:
            link.request("GET", "/ready")
            return link.getresponse().status == 200

    wait_until(lambda: not is_ready() or sender.status()["role"] != "broadcaster", "it to stand back")
    with contextlib.suppress(redis.ResponseError):  # A write gets a reply, and not a closed connection.
        cut_off.redis().hset("K0001", "volume", 1)
    for machine in machines.values():
        machine.repair()
    wait_until(is_ready, "it to be ready again")


def test_a_leader_with_a_slow_link_gives_way(make_feed, machines):
    feed = start_feed(make_feed, machines)
    leaders = wait_until(
        lambda: [each["name"] for each in members(feed.servers[0])["members"] if each["leads"]]
    )
    slow, sender, _ = sorted(feed.servers, key=lambda server: server.name not in leaders)
    kestrel("handover", sender.config, "--to", sender.name)
    limit = "tc qdisc add dev eth0 root tbf rate 600kbit burst 10k latency 50ms"
    subprocess.run([*machines[slow.host].wrapper, *limit.split()], check=True)
    stopping = threading.Event()
    for number in range(30):
        threading.Thread(target=write_bulk, args=(sender, stopping, f"B{number}"), daemon=True).start()
    try:
        wait_until(
            lambda: any(each["leads"] and each["name"] != slow.name for each in members(sender)["members"]),
            "another leader",
        )
    finally:
        stopping.set()
    assert "starting generation 2" not in "".join(server.log.read_text() for server in feed.servers)
