"""What an operator sees of a running feed, and changes without stopping it."""

import json
import os
import re
import signal
import urllib.error
import urllib.request

import pytest
import redis

from harness import ROOT, kestrel, wait_until
from publisher_rig import credential, publisher
from server_rig import Publisher, Uplink, edit_settings, standbys


@pytest.fixture(scope="module")
def cluster(make_module_feed):
    return make_module_feed(servers=3, rate=40_000_000)


def fetch(server, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{server.host}:{server.status_port}{path}") as reply:
        return reply.read().decode()


def read_from_air(feed, key):
    return json.loads(kestrel("read", key, "--json", "--config", feed.terminal_config).stdout)


def test_status_names_every_server_and_the_broadcaster(cluster):
    status = json.loads(kestrel("status", cluster.servers[0].config, "--json").stdout)
    assert [server["name"] for server in status["servers"]] == ["s1", "s2", "s3"]
    assert [s["name"] for s in status["servers"] if s["role"] == "broadcaster"] == [status["broadcaster"]]
    assert "The feed is healthy" in kestrel("status", cluster.servers[1].config).stdout
    assert fetch(cluster.servers[0], "/ready") == "ready\n"


def test_a_server_that_applies_no_versions_turns_a_load_balancer_away(make_feed):
    def is_ready():
        try:
            return fetch(cut_off, "/ready") == "ready\n"
        except urllib.error.HTTPError as refusal:
            assert refusal.code == 503
            return False

    cut_off, *others = make_feed(servers=3).servers
    for server in others:
        server.signal(signal.SIGSTOP)
    wait_until(lambda: not is_ready(), "the refusal")
    for server in others:
        server.signal(signal.SIGCONT)
    wait_until(is_ready, "the return")


def test_status_of_a_stopped_feed_says_so(make_feed):
    done = kestrel("status", make_feed(start=False).servers[0].config, check=False)
    assert done.returncode == 1
    assert "s1 does not answer" in done.stdout


def test_the_alert_rules_and_the_manual_name_real_metrics(cluster):
    wait_until(lambda: cluster.broadcaster().status()["wall_ahead_of_feed_s"] is not None)
    exported = set(re.findall(r"^kestrel_server_\w+", fetch(cluster.broadcaster(), "/metrics"), re.MULTILINE))
    rules = (ROOT / "packaging" / "server-alerts.yml").read_text()
    assert set(re.findall(r"kestrel_server_\w+", rules)) <= exported
    manual = (ROOT / "docs" / "operations.md").read_text()
    assert [name for name in exported if f"`{name.removeprefix('kestrel_server_')}`" not in manual] == []


def test_every_server_shows_the_repair_history_and_page_budget_on_air(cluster):
    def shows_history(server):
        return (server.status()["air"]["history_versions"] or 0) >= 40  # Null until it hears who broadcasts.

    for server in cluster.servers:
        wait_until(lambda: shows_history(server), "old versions on air")
        air = server.status()["air"]
        assert air["repair_window_s"] == {"first": 17, "other": 17}
        assert 50e6 < air["page_budget_bytes"] < 64e6
        assert {"repair", "history"} <= air["bytes_sent"].keys() and all(d["cached"] for d in air["disks"])
        assert 'kestrel_server_air_repair_window_seconds{section="other"} 17\n' in fetch(server, "/metrics")
    assert "Gaps are repaired up to 17.0 s" in kestrel("status", cluster.servers[0].config).stdout


def test_no_library_is_torn_down_under_the_threads_that_call_servers(cluster):
    done = kestrel("status", cluster.servers[0].config, env=os.environ | {"LD_DEBUG": "files"})
    assert "The feed is healthy" in done.stdout
    assert "calling init" in done.stderr and "calling fini" not in done.stderr


def test_a_second_server_on_the_same_folder_is_refused(cluster):
    done = kestrel("serve", cluster.servers[0].config, check=False)
    assert done.returncode == 1
    assert str(cluster.servers[0].data) in done.stderr


def test_an_added_field_reaches_every_server_and_the_air(cluster):
    config = cluster.servers[0].config
    kestrel("add-field", "yield", "--type", "decimal", "--scale", 3, "--config", config)
    for server in cluster.servers:
        server.redis().hset("K0005", "yield", "4.125")
    assert read_from_air(cluster, "K0005")["records"][0]["values"]["yield"] == "4.125"
    again = kestrel("add-field", "yield", "--type", "int", "--config", config, check=False)
    assert again.returncode == 1 and "yield" in again.stderr
    for _ in range(2):
        done = kestrel("add-field", "yield", "lots", "--type", "int", "--if-missing", "--config", config)
        assert "version 3, with 10 fields" in done.stdout  # With `dropped_on`.
    assert cluster.redis().hset("K0005", mapping={"yield": "4.25", "lots": 3}) == 1


@pytest.mark.real_time  # A starved broadcaster takes so long over it that another takes the air.
def test_one_batch_lists_a_hundred_thousand_records(cluster):
    first, second = standbys(cluster)
    batch = first.redis().pipeline()
    for number in range(100_000):
        batch.hset(f"B{number:06}", mapping={"bid": number, "ask": number + 1})
    assert batch.execute() == [2] * 100_000
    assert second.redis().hgetall("B099999") == {"bid": "99999.00", "ask": "100000.00"}


def test_the_rate_changes_on_sighup_and_bad_settings_change_nothing(make_feed):
    feed = make_feed(rate=4_000_000, start=False)
    link = Uplink(feed)
    (server,) = feed.start().servers
    publisher = Publisher([server])
    edit_settings(server, r"^rate_bits_per_s = .*", "rate_bits_per_s = 1")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "keeping the old settings" in server.log.read_text())
    edit_settings(server, r"^rate_bits_per_s = .*", "rate_bits_per_s = 300000")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: server.status()["air"]["rate_bits_per_s"] == 300_000)
    publisher.advance(2)
    link.packets.clear()
    publisher.advance(15)
    publisher.check(server)
    link.close()
    assert 0 < link.busiest_second_bits() <= 300_000


def test_a_batch_too_large_for_the_link_is_rejected_with_the_limit(make_feed):
    client = make_feed(rate=200_000).redis()
    batch = client.pipeline()
    for number in range(20_000):
        batch.hset(f"B{number}", "volume", hash(f"noise {number}") // 2)
    with pytest.raises(redis.ResponseError, match=r"this link allows \d+: split it"):
        batch.execute()
    assert client.exists("B0") == 0


def test_a_silent_publisher_shows_in_answers_until_it_speaks_to_any_server(make_feed):
    feed = make_feed("--publisher", "pricer", servers=3)
    publisher(feed, "set", "pricer", "--silence-deadline-ms", 1000)
    wait_until(lambda: feed.broadcaster().status()["silent_publishers"] == ["pricer"])
    assert read_from_air(feed, "K0001")["silent_publishers"] == ["pricer"]

    client = standbys(feed)[0].redis(username="pricer", password=credential(feed, "pricer"))

    def is_heard():
        client.execute_command("PING", "ALIVE")
        return feed.broadcaster().status()["silent_publishers"] == []

    wait_until(is_heard)
