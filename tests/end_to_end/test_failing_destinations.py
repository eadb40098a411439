"""Servers that send to a group for their monitors and to relays, and cannot reach some of those."""

import contextlib
import itertools
import subprocess
import time

import pytest
import redis

from harness import KESTREL, kestrel, wait_until
from rig.programs import running
from server_rig import standbys
from terminal_daemon import Daemon
from test_cut_link import HOSTS, Machine, ip, machines, start_feed  # noqa: F401


EAST, WEST = "192.0.2.201", "192.0.2.202"
# How a server loses a relay, and what the status then says.
FAULTS = {
    "no route": ("route add unreachable {}", "No route to host"),
    "no ARP reply": ("route add {} dev nowhere", "no ARP reply"),
    "no carrier": ("route add {} dev unplugged", "unplugged has no carrier"),
}
ANSWERS = "ipproto udp sport 7701"
volumes = itertools.count(1000)


class Site:
    """Three servers, and a terminal behind the relay at EAST. Nothing listens at WEST, which is optional."""

    def __init__(self, feed, hosts, relay, daemon):
        self.feed, self.hosts, self.relay, self.daemon = feed, hosts, relay, daemon

    def route(self, server, command):
        ip(command.format(EAST), *self.hosts[server.host].wrapper)

    def write(self):
        """Gives the value if it was acknowledged."""
        volume = next(volumes)
        with contextlib.suppress(redis.RedisError):
            self.feed.servers[0].redis().hset("K0001", "volume", volume)
            return volume

    def shows(self, volume):
        status, answer = self.daemon.call("/v1/read?key=K0001&timeout_ms=200")
        return status == 200 and int(answer["records"][0]["values"]["volume"] or 0) >= volume

    def problems(self):
        return " ".join(self.feed.servers[0].status()["problems"])

    def takeovers(self):
        return sum(server.status()["takeovers"] for server in self.feed.servers)


@pytest.fixture
def make_site(make_feed, machines, tmp_path):  # noqa: F811
    ip(f"address add {EAST}/24 dev switch; address add {WEST}/24 dev switch")
    for machine in machines.values():
        ip("link add nowhere up type veth peer void; link set void up arp off", *machine.wrapper)
        ip("link add unplugged up arp off type veth peer loose", *machine.wrapper)

    def make(*relays, settings=(), healthy=True, answers=False, spare=(WEST,)):
        """Without `answers`, a relay is as mute as a modulator, and is declared unwatched."""
        if not answers:
            ip(f"rule add {ANSWERS} blackhole")
            stack.callback(ip, f"rule delete {ANSWERS} blackhole")
        addresses = ", ".join(f'"{relay}:7701"' for relay in relays)
        air = f"destinations = [{addresses}]", f"unwatched = [{'' if answers else addresses}]"
        optional = [f"{relay}:7701" for relay in relays if relay in spare]
        feed = start_feed(make_feed, machines, *air, f"optional = {optional}", *settings, healthy=False)
        heading = feed.terminal_config.read_text().partition("[[lines]]")[0]
        feed.terminal_config.write_text(heading + '[[lines]]\naddress = "127.0.0.1:7900"\n')
        site = Site(feed, machines, east, stack.enter_context(Daemon(feed, tmp_path / "daemon")))
        if healthy:
            feed.start()
        volume = wait_until(site.write)
        wait_until(lambda: site.shows(volume))
        return site

    with contextlib.ExitStack() as stack:
        east = stack.enter_context(
            running(KESTREL, "relay", "--listen", f"{EAST}:7701", "--to", "127.0.0.1:7900")
        )
        yield make


@pytest.mark.parametrize("fault", FAULTS)
def test_the_air_goes_to_the_one_server_that_reaches_a_relay_beside_a_dead_one(make_site, fault):
    command, cause = FAULTS[fault]
    site = make_site(EAST, WEST, settings=["terminals_on_group = true"], healthy=False)
    wait_until(lambda: f"{WEST}:7701: nothing listens" in site.problems())
    old, (other, sound) = site.feed.broadcaster(), standbys(site.feed)
    for server in (other, old):
        site.route(server, command)
    volume = wait_until(site.write)
    acknowledged = time.monotonic()
    wait_until(lambda: site.shows(volume))
    assert time.monotonic() - acknowledged < 10
    assert site.feed.broadcaster() is sound
    wait_until(lambda: f"{old.name} cannot send the air to {EAST}:7701" in site.problems())
    assert cause in site.problems()


@pytest.mark.parametrize("fault", ["no route", "no ARP reply"])
def test_a_group_that_only_monitors_hear_gets_no_write_acknowledged(make_site, fault):
    command, cause = FAULTS[fault]
    site = make_site(EAST)
    for server in site.feed.servers:
        site.route(server, command)
    wait_until(lambda: site.problems().count(cause) == len(HOSTS) and "refused" in site.problems())
    before = site.takeovers()
    for _ in range(20):
        with pytest.raises(redis.ResponseError, match="no destination that serves terminals"):
            site.feed.servers[0].redis().hset("K0001", "volume", 1)
        time.sleep(0.5)
    assert site.takeovers() == before
    assert "terminals_on_group" in kestrel("status", site.feed.servers[0].config, check=False).stdout

    site.route(standbys(site.feed)[-1], "route delete {}")
    volume = wait_until(site.write)
    wait_until(lambda: site.shows(volume))


def test_a_write_right_after_the_last_route_is_lost_is_not_acknowledged(make_site):
    site = make_site(EAST)
    for server in site.feed.servers:
        site.route(server, FAULTS["no route"][0])
    assert site.write() is None


def test_a_dead_relay_neither_stops_another_nor_moves_the_air(make_site):
    site = make_site(WEST, EAST, healthy=False)
    wait_until(lambda: site.problems().count("nothing listens") == len(HOSTS))
    before = site.takeovers()
    for _ in range(20):
        volume = site.write()
        wait_until(lambda: site.shows(volume))
        time.sleep(0.4)
    assert site.takeovers() == before


def test_a_server_that_knows_the_relay_by_another_address_takes_over(make_site):
    site = make_site(EAST, settings=["terminals_on_group = true"])
    old = site.feed.broadcaster()
    with running(KESTREL, "relay", "--listen", f"{WEST}:7701", "--to", "127.0.0.1:7900"):
        for server in standbys(site.feed):
            server.stop()
            server.config.write_text(server.config.read_text().replace(EAST, WEST))
            server.start(*site.hosts[server.host].wrapper)
            site.feed.wait_until_healthy()
        kestrel("handover", old.config, "--to", old.name)
        site.route(old, FAULTS["no route"][0])
        volume = wait_until(site.write)
        wait_until(lambda: site.shows(volume), deadline_s=10)


def test_two_relays_that_share_one_hosts_errors_are_both_known_to_fail(make_site):
    site = make_site(WEST, EAST, healthy=False, spare=(WEST, EAST))
    wait_until(lambda: site.problems().count("nothing listens") == len(HOSTS))
    site.relay.terminate()
    wait_until(lambda: "no destination that serves terminals" in site.problems(), deadline_s=30)
    for _ in range(4):
        assert site.write() is None


@pytest.fixture
def router(machines):  # noqa: F811
    """The servers reach EAST through it."""
    with contextlib.closing(Machine("192.0.2.100")) as made:
        settings = ["ip_forward=1", "conf.all.send_redirects=0", "conf.eth0.send_redirects=0"]
        subprocess.run(
            [*made.wrapper, "sysctl", "-q", *(f"net.ipv4.{each}" for each in settings)], check=True
        )
        ip("link add nowhere up type veth peer void; link set void up arp off", *made.wrapper)
        for machine in machines.values():
            ip(f"route add {EAST} via {made.host}", *machine.wrapper)
        yield made


@pytest.mark.parametrize(
    "verdict, answers", [("unreachable", False), ("unreachable", True), ("blackhole", True)]
)
def test_the_air_leaves_a_server_whose_packets_a_router_drops(make_site, router, verdict, answers):
    site = make_site(EAST, answers=answers)
    old = site.feed.broadcaster()
    ip(f"rule add from {old.host} to {EAST} {verdict}", *router.wrapper)
    for _ in range(16):
        volume = wait_until(site.write)
        wait_until(lambda: site.shows(volume), deadline_s=10)
        time.sleep(0.5)
    assert site.feed.broadcaster() is not old
    assert f"{old.name} cannot send the air to {EAST}:7701" in site.problems()


@pytest.mark.parametrize("answers", [False, True])
def test_no_server_acknowledges_once_the_relays_host_is_known_to_have_vanished(make_site, router, answers):
    site = make_site(EAST, answers=answers)
    before = site.takeovers()
    ip(f"route add {EAST} dev nowhere", *router.wrapper)
    wait_until(lambda: "cannot send the air" in site.problems())
    for _ in range(8):
        assert site.write() is None
        time.sleep(0.5)
    assert site.takeovers() == before

    ip(f"route delete {EAST}", *router.wrapper)
    volume = wait_until(site.write)
    wait_until(lambda: site.shows(volume))


def test_a_restart_of_all_servers_does_not_hide_a_lost_relay(make_site, router):
    site = make_site(EAST, answers=True)
    ip(f"rule add to {EAST} blackhole", *router.wrapper)
    site.feed.kill()
    for server in site.feed.servers:
        server.start(*site.hosts[server.host].wrapper)
    wait_until(site.feed.servers[0].status)
    site.feed.broadcaster()
    wait_until(lambda: site.problems().count("the relay does not answer") == len(HOSTS))
    assert [site.write() for _ in range(2)] == [None] * 2

    ip(f"rule delete to {EAST} blackhole", *router.wrapper)
    volume = wait_until(site.write)
    wait_until(lambda: site.shows(volume))


def test_a_path_that_passes_only_small_packets_gets_no_write_acknowledged(make_site, router):
    site = make_site(EAST, answers=True)
    ip("link set eth0 mtu 100", *router.wrapper)
    wait_until(lambda: "cannot send the air" in site.problems())
    enough = time.monotonic() + 30
    while time.monotonic() < enough:
        if volume := site.write():
            wait_until(lambda: site.shows(volume), "the acknowledged write", deadline_s=10)
        time.sleep(0.5)
    ip("link set eth0 mtu 1500", *router.wrapper)
    volume = wait_until(site.write, "publishing to resume")
    wait_until(lambda: site.shows(volume))


def test_a_relay_that_can_pass_nothing_on_gets_no_write_acknowledged(make_site):
    site = make_site(EAST, answers=True)
    site.relay.terminate()
    site.relay.wait()
    with running(KESTREL, "relay", "--listen", f"{EAST}:7701", "--to", "203.0.113.1:7900"):
        wait_until(lambda: site.problems().count("cannot pass the air on") == len(HOSTS))
        assert [site.write() for _ in range(4)] == [None] * 4
