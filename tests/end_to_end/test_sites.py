"""Servers at several sites, joined by the lab's delaying router."""

import contextlib
import ctypes
import json
import os
import re
import shutil
import subprocess
import time

import pytest

from harness import KESTREL_LAB, kestrel, wait_until
from rig.network import CLONE_NEWNET
from server_rig import Publisher, members
from test_real_disks_and_links import etcd_leader, slow_disk


def enter(namespace):
    assert ctypes.CDLL(None).setns(namespace, CLONE_NEWNET) == 0


class Sites:
    """A running feed whose server s1 is the router's first host, and so on."""

    def __init__(self, router, hosts, feed):
        self.router, self.feed, self.servers = router, feed, feed.servers
        self.namespaces = {server: host["namespace"] for server, host in zip(feed.servers, hosts)}

    def start(self, *servers):
        for server in servers:
            server.start("nsenter", f"--net={self.namespaces[server]}")

    def order(self, verb, these, those):
        for one, other in ((self.servers.index(a), self.servers.index(b)) for a in these for b in those):
            for line in (f"{verb} {one} {other}", f"{verb} {other} {one}"):
                print(line, file=self.router.stdin, flush=True)
                assert self.router.stdout.readline() == "done\n"

    def cut_off(self, *servers):
        self.order("block", servers, set(self.servers) - set(servers))

    def heal(self, *servers):
        self.order("pass", servers, set(self.servers) - set(servers))

    def seats(self, asked):
        return [member["seat"] for member in members(asked)["members"]]


@pytest.fixture
def make_sites(quiet_disk, make_feed):
    def make(counts, round_trips):
        command = [KESTREL_LAB, "sites", "--sites", counts, "--round-trips", round_trips]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        router = stack.enter_context(subprocess.Popen(command, **pipes))
        network = json.loads(router.stdout.readline())
        with open(network["namespace"]) as hub:
            enter(hub.fileno())
        hosts = network["hosts"]
        options = ["--hosts", ",".join(host["address"] for host in hosts), "--interface", "cable"]
        options += ["--sites", ",".join("ABC"[host["site"]] for host in hosts)]
        sites = Sites(router, hosts, make_feed(*options, servers=len(hosts), start=False, place=quiet_disk))
        stack.callback(sites.feed.kill)
        sites.start(*sites.servers)
        sites.feed.wait_until_healthy()
        return sites

    with contextlib.ExitStack() as stack:
        home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        stack.callback(os.close, home)
        stack.callback(enter, home)
        yield make


def problems(server):
    return " ".join(server.status().get("problems", []))


def test_a_write_waits_for_a_second_site_though_one_site_is_a_quorum(make_sites):
    sites = make_sites("2,1", "20")
    first, _, far = sites.servers
    assert [server.status()["site"] for server in sites.servers] == ["A", "A", "B"]
    assert "(site B)" in kestrel("status", first.config).stdout
    writer = Publisher([first])
    writer.advance()
    counts = [len(writer.replies)]
    sites.cut_off(far)

    def goes_on_alone():
        counts.append(len(writer.replies))
        return first.status()["only_site_left"]

    wait_until(goes_on_alone, "the loss of the far site")
    acknowledged = counts[-2]
    sites.feed.kill()
    writer.stop()
    offer = kestrel("recover", far.config, check=False).stdout
    assert int(offer.split()[-1]) >= writer.replies[acknowledged - 1][0][0]


def test_the_last_site_goes_on_and_says_so(make_sites):
    sites = make_sites("2,1", "20")
    first, _, far = sites.servers
    writer = Publisher([first])
    sites.cut_off(far)
    wait_until(lambda: "Only site A holds" in problems(first), "the warning")
    writer.advance()
    sites.heal(far)
    sites.feed.wait_until_healthy()
    writer.check(far)


def test_a_survivor_warns_of_the_writes_that_a_site_took_while_cut_off(make_sites):
    sites = make_sites("2,1", "20")
    first, second, far = sites.servers
    writer = Publisher([first])
    writer.advance()
    shared = writer.replies[-1][0][0]
    sites.cut_off(far)
    writer.advance()
    writer.stop()
    first.kill()
    second.kill()
    said = kestrel("survive", far.config, "--confirm-off", "s1,s2").stdout
    assert "Later updates may be lost" in said
    assert shared <= int(re.search(r"up to version (\d+)", said)[1]) < writer.replies[-1][0][0]
    later = Publisher([far], "later")
    later.advance()
    later.check(far)


def test_distance_does_not_pass_for_a_slow_disk(make_sites):
    sites = make_sites("1,1,1", "80,80,80")
    leader = etcd_leader(sites.feed)
    time.sleep(4)
    assert not any("offering etcd's leadership" in server.log.read_text() for server in sites.servers)
    with slow_disk(leader, 120):
        wait_until(
            lambda: "offering etcd's leadership" in leader.log.read_text(), "the slow disk to be found"
        )


def test_every_server_or_none_has_a_site(make_feed, tmp_path):
    assert (
        "a site for each server"
        in kestrel("create", "--print-config", "--servers", 5, "--sites", "A,B,C", check=False).stderr
    )
    settings = kestrel("create", "--print-config", "--sites", "A,A,B,B,C").stdout
    (tmp_path / "feed.toml").write_text(settings.replace('site = "C"\n', ""))
    with pytest.raises(Exception, match="for every server or for none"):
        make_feed("--config", tmp_path / "feed.toml", start=False)


def test_a_lost_site_and_then_a_restart_on_an_empty_disk_need_no_operator(make_sites):
    sites = make_sites("2,2,1", "8,20,25")
    lost, (steady, _, restarted) = sites.servers[:2], sites.servers[2:]
    writer = Publisher([steady])
    writer.advance()
    sites.cut_off(*lost)
    wait_until(lambda: sites.seats(steady)[:2] == ["none", "none"], "their removal")
    restarted.kill()
    shutil.rmtree(restarted.data)
    writer.advance()
    sites.start(restarted)
    wait_until(lambda: restarted.status().get("ready"), "its return")
    sites.heal(*lost)
    sites.feed.wait_until_healthy()
    writer.check(lost[0])


def test_a_server_that_only_the_leader_cannot_hear_keeps_its_vote(make_sites):
    sites = make_sites("1,1,1", "2,2,2")
    leader = etcd_leader(sites.feed)
    unheard, witness = (server for server in sites.servers if server is not leader)
    sites.order("block", [leader], [unheard])
    time.sleep(7)
    assert sites.seats(witness) == ["voter"] * 3
