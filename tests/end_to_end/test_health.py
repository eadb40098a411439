"""Every server's page, JSON and metrics, and `kestrel status`, say the same of the feed's health."""

import os
import signal
import socket
import time

import pytest
from selenium.webdriver.common.by import By

from harness import kestrel, wait_until
from server_rig import Publisher, Uplink, edit_settings, members, standbys
from test_server_machine_faults import with_wall_clock
from test_server_operation import fetch


@pytest.fixture
def all_say(browser):
    def check(servers, healthy, words):
        def page_says():
            state = browser.find_element(By.ID, "state")
            return words in state.text and (state.get_attribute("class") == "well") == healthy

        def command_says():
            done = kestrel("status", servers[0].config, check=False)
            return words in done.stdout and (done.returncode == 0) == healthy

        wait_until(command_says, f"`kestrel status` to say {words!r}")
        for server in servers:
            browser.get(f"http://{server.host}:{server.status_port}/")
            wait_until(page_says, f"the page of {server.name} to say {words!r}")
            wait_until(lambda: server.status()["healthy"] == healthy)
            wait_until(lambda: f"\nkestrel_server_healthy {int(healthy)}\n" in fetch(server, "/metrics"))

    return check


def test_a_server_that_is_down_or_hung_shows_everywhere(make_feed, all_say):
    feed = make_feed(servers=3)
    all_say(feed.servers, True, "The feed is healthy")
    *rest, last = feed.servers
    last.kill()
    all_say(rest, False, "s3 does not answer")
    all_say(feed.start().servers, True, "The feed is healthy")
    last.signal(signal.SIGSTOP)
    all_say(rest, False, "s3 does not answer")


def test_refused_writes_show_on_the_standbys(make_feed, all_say):
    feed = make_feed(servers=3, start=False)
    uplink = Uplink(feed)
    feed.start()
    uplink.cut = {server.name for server in feed.servers}
    all_say(feed.servers, False, "Publishing is refused by")
    uplink.close()


def test_no_page_is_green_while_a_full_air_refuses_writes(make_feed, all_say, browser):
    feed = make_feed(servers=3, rate=200_000)
    origin, other = standbys(feed)
    browser.get(f"http://{other.host}:{other.status_port}/")

    def flooded():
        with origin.redis().pipeline(transaction=False) as pipeline:
            for number in range(1, 1001):
                pipeline.hset(f"K{number:04}", "name", os.urandom(200).hex())
            pipeline.execute(raise_on_error=False)
        page, command = browser.find_element(By.ID, "state").text, kestrel(
            "status", other.config, check=False
        )
        return "NOT healthy" in page and command.returncode == 1 and (page, command.stdout)

    for words in wait_until(flooded, "the refusals to show on another server"):
        assert "refused, because the air is full" in words
    all_say(feed.servers, True, "The feed is healthy")


def test_a_caution_that_refuses_nothing_does_not_say_that_writes_are_refused(make_feed, browser):
    (server,) = make_feed().servers
    browser.get(f"http://{server.host}:{server.status_port}/")
    slow = server.status() | {"cautions": ["Writes have waited up to 3 s."]}
    said = browser.execute_script(
        "announceHealth(arguments[0]); return document.getElementById('state').textContent", slow
    )
    assert "on air" in said and "have waited" in said and "refus" not in said


def test_one_write_that_waits_for_the_log_is_not_called_an_overload(make_feed):
    asked, *others = make_feed(servers=3).servers
    with socket.create_connection((asked.host, asked.port)) as publisher:
        for server in others:
            server.signal(signal.SIGSTOP)
        publisher.sendall(b"*4\r\n$4\r\nHSET\r\n$5\r\nK0001\r\n$6\r\nvolume\r\n$1\r\n7\r\n")
        publisher.shutdown(socket.SHUT_WR)
        time.sleep(3)
        for server in others:
            server.signal(signal.SIGCONT)
        publisher.recv(100)
    lately = asked.status()["publishing"]["lately"]
    assert lately["wait_s"] > 2 > lately["held_back_s"]


def test_a_paused_servers_page_stops_being_green_before_its_request_times_out(make_feed, browser):
    server = make_feed().servers[0]
    browser.get(f"http://{server.host}:{server.status_port}/")
    state = browser.find_element(By.ID, "state")
    browser.execute_script("AbortSignal.timeout = () => { window.patient = true; }")
    wait_until(lambda: browser.execute_script("return window.patient") and "is healthy" in state.text)
    server.signal(signal.SIGSTOP)
    try:
        wait_until(lambda: "slow to answer" in state.text)
        assert state.get_attribute("class") == "caution"
    finally:
        server.signal(signal.SIGCONT)


def test_feed_time_that_is_hours_off_is_not_healthy(make_feed, all_say, tmp_path):
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    offset.write_text("+2h\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    wait_until(lambda: all(server.status().get("epoch") for server in feed.servers), "stamps two hours ahead")
    feed.kill()
    for server in feed.servers:
        server.start()
    wait_until(lambda: all(server.status().get("on_air") for server in feed.servers))
    all_say(feed.servers, False, "s ahead of the servers' clocks")


def test_a_standby_shows_the_cycle_that_is_on_air(make_feed):
    feed = make_feed(
        servers=3,
        rate=100_000,
        records="symbol,name\n"
        + "".join(f"K{number},{number**5 % 1_000_003**3}\n" for number in range(20_000)),
    )

    def agrees(standby):
        cycle = feed.broadcaster_status()["air"]["cycle_s"]
        return cycle > 10 and standby.status()["air"]["cycle_s"] == pytest.approx(cycle, rel=0.01)

    wait_until(lambda: all(map(agrees, standbys(feed))), "the broadcaster's cycle")


def test_a_rolling_restart_that_waits_for_status_always_leaves_every_vote(make_feed):
    feed = make_feed(servers=3)
    publisher = Publisher(feed.servers)
    for server in feed.servers:
        assert server.stop() == 0
        feed.start()
        assert [member["seat"] for member in members(server)["members"]] == ["voter"] * 3
        publisher.advance()
    publisher.check(feed.servers[0])


def test_a_standby_that_hears_nothing_of_the_air_is_not_healthy(make_feed, all_say):
    feed = make_feed(servers=3)
    deaf = standbys(feed)[0]
    settings = deaf.config.read_text()
    deaf.stop()
    edit_settings(deaf, r'^group = "[0-9.]*', 'group = "239.255.77.99')
    deaf.start()
    all_say(feed.servers, False, f"{deaf.name} does not hear the air")
    deaf.stop()
    deaf.config.write_text(settings)
    all_say(feed.start().servers, True, "The feed is healthy")


def test_a_fade_at_every_monitor_is_blamed_on_no_server(make_feed):
    feed = make_feed(servers=3, start=False)
    uplink = Uplink(feed)
    feed.start()
    uplink.cut = {server.name for server in feed.servers}
    time.sleep(13)
    uplink.cut = set()
    feed.wait_until_healthy()
    uplink.close()
    assert not any("does not hear the air" in server.log.read_text() for server in feed.servers)


def test_a_standby_is_not_called_deaf_while_nobody_sends(make_feed):
    feed = make_feed(servers=3)
    left = standbys(feed)[0]
    for server in feed.servers:
        if server is not left:
            server.signal(signal.SIGSTOP)
    time.sleep(13)
    assert left.status()["role"] == "standby" and left.status()["latent_faults"] == []


def test_a_server_whose_data_folder_has_gone_is_not_healthy(make_feed, all_say):
    feed = make_feed(servers=3)
    server = feed.servers[2]
    server.data.rename(server.bundle / "away")
    all_say(feed.servers, False, "s3 has lost its data folder")
    server.data.mkdir(exist_ok=True)
    time.sleep(2)
    assert "s3 has lost its data folder." in server.status()["problems"]


def test_the_feed_is_healthy_between_the_restarts_that_give_it_sites(make_feed):
    feed = make_feed(servers=3)
    first = feed.servers[0]

    def name_sites(server):
        text = server.config.read_text()
        for each in feed.servers:
            heading = f'[[servers]]\nname = "{each.name}"\n'
            text = text.replace(heading, f'{heading}site = "at-{each.name}"\n')
        server.config.write_text(text)

    name_sites(first)
    first.stop()
    first.start()
    wait_until(lambda: "must be the same" in str(first.status().get("problems")), "the difference")
    for server in feed.servers[1:]:
        name_sites(server)
    feed.wait_until_healthy()
    wait_until(lambda: "until each server has restarted" in str(first.status()["cautions"]), "the caution")
