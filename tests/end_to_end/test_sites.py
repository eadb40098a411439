"""Servers at several sites, joined by the lab's delaying router."""

import contextlib
import re
import shutil
import time
from pathlib import Path

import pytest
import redis

from harness import kestrel, wait_until
from rig.sites import joined_sites
from server_rig import Publisher, edit_settings, etcd_leader, etcd_of, members
from test_real_disks_and_links import slow_disk


def seats(asked):
    return [member["seat"] for member in members(asked)["members"]]


@pytest.fixture
def make_sites(quiet_disk, make_feed):
    """Gives the sites, with a running `feed` and its `servers`."""

    def make(counts, round_trips):
        sites = stack.enter_context(joined_sites(counts, round_trips))
        sites.feed = make_feed(
            *sites.create_options(), servers=len(sites.site_of), start=False, place=quiet_disk
        )
        sites.servers = sites.feed.servers
        stack.callback(sites.feed.kill)
        sites.start(*sites.servers)
        sites.feed.wait_until_healthy()
        return sites

    with contextlib.ExitStack() as stack:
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
    sites.cut_off(far)
    wait_until(lambda: "s3 --confirm-off" in problems(first), "the refusal")
    with pytest.raises(redis.ResponseError, match="no second site holds"):
        first.redis().hset("K0001", "volume", 1)
    sites.feed.kill()
    writer.stop()
    offer = kestrel("recover", far.config, check=False).stdout
    assert int(offer.split()[-1]) >= writer.replies[-1][0][0]


def test_an_operators_change_is_not_confirmed_without_a_second_site(make_sites):
    sites = make_sites("2,1", "20")
    first, _, far = sites.servers
    kestrel("handover", first.config, "--to", first.name)
    sites.cut_off(far)
    change = ("add-field", "extra", "--type", "int", "--config", first.config)
    refused = kestrel(*change, check=False)
    assert refused.returncode != 0 and "no second site holds" in refused.stderr
    sites.heal(far)
    sites.feed.wait_until_healthy()
    kestrel("add-field", "other", *change[2:])


def test_the_last_site_goes_on_and_says_so_only_while_the_other_is_known_to_be_off(make_sites):
    sites = make_sites("2,1", "20")
    first, _, far = sites.servers
    writer = Publisher([first])

    def crash_and_confirm():
        far.kill()
        wait_until(lambda: "no second site holds" in problems(first), "the refusal")
        kestrel("replace", "--config", first.config, far.name, "--confirm-off")

    for switch_off in (far.stop, crash_and_confirm):
        switch_off()
        wait_until(lambda: "Only site A holds" in problems(first), "the warning")
        writer.advance()
        sites.start(far)
        sites.feed.wait_until_healthy()
    writer.check(far)


def test_a_survivor_warns_of_the_writes_that_a_site_took_when_told_to_go_on_alone(make_sites):
    sites = make_sites("2,1", "20")
    first, second, far = sites.servers
    writer = Publisher([first])
    writer.advance()
    shared = writer.replies[-1][0][0]
    far.kill()
    kestrel("replace", "--config", first.config, far.name, "--confirm-off")
    writer.advance()
    writer.stop()
    first.kill()
    second.kill()
    sites.start(far)
    wait_until(far.status, "its start")
    said = kestrel("survive", far.config, "--confirm-off", "s1,s2").stdout
    assert "Later updates may be lost" in said
    assert shared <= int(re.search(r"up to version (\d+)", said)[1]) < writer.replies[-1][0][0]
    later = Publisher([far], "later")
    later.advance()
    later.check(far)


def test_two_of_five_acknowledge_nothing_though_they_are_a_quorum_of_the_voters(quiet_disk, make_feed):
    feed = make_feed(servers=5, place=quiet_disk)
    first, _, third, *removed = feed.servers
    for server in removed:
        server.kill()
    wait_until(lambda: seats(first) == ["voter"] * 3 + ["none"] * 2, "their removal")
    third.kill()

    def is_refused():
        with pytest.raises(redis.RedisError) as error:
            first.redis().hset("K0001", "volume", 1)
        return "too few servers hold" in str(error.value)

    wait_until(is_refused, "the refusal")
    third.start()
    writer = Publisher([first])
    writer.advance()
    writer.check(first)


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
    wait_until(lambda: seats(steady)[:2] == ["none", "none"], "their removal")
    restarted.kill()
    shutil.rmtree(restarted.data)
    sites.start(restarted)
    wait_until(lambda: restarted.status().get("ready"), "its return")
    writer.advance()
    sites.heal(*lost)
    sites.feed.wait_until_healthy()
    writer.check(lost[0])


def test_a_server_that_only_the_leader_cannot_hear_keeps_its_vote(make_sites):
    sites = make_sites("1,1,1", "2,2,2")
    leader = etcd_leader(sites.feed)
    unheard, witness = (server for server in sites.servers if server is not leader)
    sites.order("block", [leader.host, unheard.host], [leader.host, unheard.host])
    for seconds in (7, 29):  # One of three that nobody hears would lose its vote after 30 s.
        time.sleep(seconds)
        assert seats(witness) == ["voter"] * 3
    assert not any("no longer votes" in server.log.read_text() for server in sites.servers)
    wait_until(lambda: all(each["writes"] for each in members(witness)["members"]), "a leader for all")


def test_the_only_server_that_reaches_both_others_can_restart(make_sites):
    sites = make_sites("1,1,1", "2,2,2")
    first, middle, last = sites.servers
    writer = Publisher([middle])
    writer.advance()
    sites.order("block", [first.host, last.host], [first.host, last.host])
    middle.kill()
    sites.start(middle)
    writer.advance()
    writer.check(middle)


def test_sites_that_are_all_far_apart_come_on_air(make_sites):
    feed = make_sites("1,1,1", "280,280,280").feed
    wait_until(lambda: feed.broadcaster().status()["on_air"], "the air")


def test_a_server_allows_for_a_distant_one_that_was_off_when_it_started(quiet_disk, make_feed):
    with joined_sites("2,1", "280") as sites:
        feed = make_feed(*sites.create_options(), servers=3, start=False, place=quiet_disk)
        restarted, _, far = feed.servers
        for server in feed.servers:
            edit_settings(server, r"^name =", "round_trip_ms = 280\nname =")
        sites.start(*feed.servers)
        feed.wait_until_healthy()
        far.stop()
        restarted.stop()
        sites.start(restarted)
        wait_until(lambda: restarted.status().get("ready"), "its return")
        sites.start(far)
        feed.wait_until_healthy()
        options = Path(f"/proc/{etcd_of(restarted)}/cmdline").read_text()
        assert int(re.search(r"--election-timeout=(\d+)", options)[1]) > 280
