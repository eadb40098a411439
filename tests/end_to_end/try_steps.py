"""Follows the changelog's steps for 0.5.0 on a loaded feed with credentials, a relay and a provider's file.

try_upgrade.py runs it.
"""

import json
import re
import secrets

import redis

from harness import RECORDS, kestrel, wait_until
from lines import terminal_on
from publisher_rig import client, listed, publisher
from rig import programs
from rig.programs import running, using
from server_rig import answered, edit_settings, send_batch
from terminal_daemon import Daemon
from test_upgraded_publishers import without_publishers
from ticking import TICKING, Ticker, tick_of
from try_changeover import stop_servers

WITH_PUBLISHERS = ["--publisher", "quotes", "--publisher", "loader"]
RELAY = ["relay", "--listen", "127.0.0.1:9401", "--to", "127.0.0.1:9402"]


class AsQuotes:
    def __init__(self, feed, server):
        self.redis = lambda: client(feed, server, "quotes")


def name_for_a_start(connection):
    try:
        return answered(lambda: connection.execute_command("KESTREL.OPEN"))
    except redis.ResponseError as error:
        assert "unknown command" in str(error)
        return secrets.token_hex(8)


def as_loader(feed, *words, **options):
    return kestrel(*words, "--config", feed.servers[0].config, "--publisher", "loader", **options)


def start_without_the_last(feed):
    *others, off = feed.servers
    feed.start_around(off)
    kestrel("replace", off.name, "--confirm-off", "--config", others[0].config)


def move_publishers_to_the_log(feed, were_known):
    wait_until(lambda: "quotes" in publisher(feed, "list", check=False).stdout, "the publishers")
    for server in feed.servers:
        server.config.write_text(without_publishers(server.config.read_text()))
    assert listed(feed)["quotes"]["occasional"] == were_known
    if not were_known:
        publisher(feed, "set", "loader", "--occasional")
    publisher(feed, "set", "quotes", "--default-deadline")
    assert not listed(feed)["quotes"]["occasional"]


def declare_the_source_and_roll(feed, place):
    file = place / "records.csv"
    assert "--adopt" in as_loader(feed, "load", file, "--replace", check=False).stderr
    rows = as_loader(feed, "source", "list").stdout.splitlines()
    adoptions = [f"--adopt={row.split()[0]}" for row in rows if "'K0001'" in row]
    (place / "main.toml").write_text(as_loader(feed, "source", "draft", file, "--name", "main").stdout)
    as_loader(feed, "source", "apply", place / "main.toml", *adoptions)
    file.write_text(RECORDS.partition("K1000")[0])
    as_loader(feed, "load", file, "--replace")
    assert as_loader(feed, "load", file, "--replace", "--delete-others", check=False).returncode == 2


def add_a_currency(feed, place):
    config = ["--config", feed.servers[0].config]
    schema = json.loads(kestrel("schema", *config).stdout)
    schema["valuation"]["default_currency"] = "USD"
    (place / "schema.json").write_text(json.dumps(schema))
    kestrel("schema", *config, "--apply", place / "schema.json")


def confirm_a_layout(daemon, place):
    (place / "holdings.csv").write_text("Ticker,Shares,Desk\nK0002,2,North\n")
    value = ["value", place / "holdings.csv", *daemon.options[:4]]
    first = kestrel(*value, check=False)
    assert first.returncode == 4
    kestrel(*value, "--confirm", *re.findall(r"--confirm (\w+)", first.stdout))
    assert "4.50" in kestrel(*value).stdout


def check_steps(feed, place, old, log_knew_publishers):
    for server in feed.servers:
        edit_settings(server, r"^group =", 'destinations = ["127.0.0.1:9401"]\ngroup =')
    servers = [AsQuotes(feed, server) for server in feed.servers]
    with using(old), running(old, *RELAY):
        feed.start()
        credential = ["--credential-file", feed.folder / "loader.credential"]
        as_loader(feed, "load", place / "records.csv", "--replace", *credential)
        quotes = Ticker(servers, run_id=name_for_a_start(servers[0].redis()))
        quotes.advance()
    with running(programs.KESTREL, *RELAY):
        quotes.advance()
        stop_servers(feed)
        for server in feed.servers:
            edit_settings(server, r"^group =", "terminals_on_group = true\ngroup =")
        start_without_the_last(feed)
        quotes.advance()
        move_publishers_to_the_log(feed, log_knew_publishers)
        feed.start()
        declare_the_source_and_roll(feed, place)
        add_a_currency(feed, place)
        quotes.advance()
        quotes.check(servers[-1])

        restarted = servers[0].redis()
        send_batch(restarted, name_for_a_start(restarted), 1, "K0002", 1)
        restarted.execute_command("PING", "ALIVE")
        with Daemon(feed, place / "state", terminal_on([("127.0.0.1", 9402)], feed, place / "desk")) as desk:
            assert tick_of(desk.call("/v1/read", TICKING)[1]) == len(quotes.replies)
            assert desk.call("/v1/read?key=K1000")[1]["records"][0]["values"]["dropped_on"]
            confirm_a_layout(desk, place)
        feed.wait_until_healthy()
    print(f"Every step worked, and all {len(quotes.replies)} acknowledged batches are there, once each.")
